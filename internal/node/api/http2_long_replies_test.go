package api

import (
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The first requests all arrive on one connection before any has a reply.
func TestLongRepliesOfABrowserLeaveTheirConnectionToOtherRequests(t *testing.T) {
	const replyCount = 5
	var arrivals, requests sync.WaitGroup
	var arrivalCount atomic.Int32
	arrivals.Add(replyCount)
	sendAddress := func(w http.ResponseWriter, r *http.Request) { _, _ = io.WriteString(w, r.RemoteAddr) } // The client checks the reply.
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Sec-Fetch-Dest") != "" && arrivalCount.Add(1) <= replyCount {
			arrivals.Done()
			arrivals.Wait()
		}
		separateLongReplies(sendAddress)(w, r)
	}))
	server.EnableHTTP2, server.Config.ConnContext = true, attachConnection
	server.StartTLS()
	defer server.Close()
	getAddress := func(header http.Header) string {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, server.URL+"/data?format=mp4", nil)
		request.RequestURI, request.Header = "", header
		response, err := server.Client().Do(request)
		if err != nil {
			t.Error(err)
			return ""
		}
		defer response.Body.Close()
		address, _ := io.ReadAll(response.Body) // The caller checks the result.
		return string(address)
	}

	first := getAddress(http.Header{})
	require.Equal(t, first, getAddress(http.Header{}), "another client keeps its connection")
	addresses := make([]string, replyCount)
	for index := range addresses {
		requests.Go(func() { addresses[index] = getAddress(http.Header{"Sec-Fetch-Dest": {"video"}}) })
	}
	requests.Wait()
	countsByAddress := map[string]int{}
	for _, address := range addresses {
		countsByAddress[address]++
		require.NotEmpty(t, address)
		require.LessOrEqual(t, countsByAddress[address], maxLongReplies)
	}
	hasOtherConnection := func() bool { return !slices.Contains(addresses, getAddress(http.Header{})) }
	require.Eventually(t, hasOtherConnection, time.Minute, time.Millisecond)
}
