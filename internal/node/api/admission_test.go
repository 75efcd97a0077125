package api

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestMetricsRequestsGetABoundedCPUShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const gatherDuration = 10 * time.Millisecond
		var gatherCount atomic.Int64
		registry := prometheus.NewRegistry()
		registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "slow"}, func() float64 {
			time.Sleep(gatherDuration)
			return float64(gatherCount.Add(1))
		}))
		handler, startTime := (&Server{Gatherer: registry, Logger: slog.Default()}).NewMetricsServer().Handler, time.Now()
		var clients sync.WaitGroup
		for range 50 * runtime.GOMAXPROCS(0) {
			clients.Go(func() {
				recorder := httptest.NewRecorder()
				handler.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "/metrics", nil))
				assert.True(t, recorder.Code == http.StatusOK || strings.Contains(recorder.Body.String(), "too many metrics requests"), recorder.Body)
			})
		}
		clients.Wait()
		share := float64(gatherCount.Load()) * gatherDuration.Seconds() / time.Since(startTime).Seconds() / float64(runtime.GOMAXPROCS(0))
		require.InEpsilon(t, 0.05, share, 0.3)
	})
}
