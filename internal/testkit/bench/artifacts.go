package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"

	"github.com/covey-live/baton/internal/testkit/localcluster"
)

// saveLogs copies the log of each node to LogDirectory.
func (r *localRun) saveLogs() error {
	if r.options.LogDirectory == "" {
		return nil
	}
	return applyToNodes(r.cluster.Nodes, func(node *localcluster.Node) error {
		log, err := os.Open(node.LogFile)
		if err != nil {
			return err
		}
		defer log.Close()
		return saveArtifact(r.options.LogDirectory, node, ".log", log)
	})
}

// saveProfiles writes to ProfileDirectory each node's CPU profile, up to 1 s before the encoders
// stop, and then its heap profile.
func (r *localRun) saveProfiles(ctx context.Context) {
	if r.options.ProfileDirectory == "" {
		return
	}
	cpuQuery := fmt.Sprintf("profile?seconds=%d", max(1, int(r.plan.Duration.Seconds())-1))
	err := applyToNodes(r.cluster.Nodes, func(node *localcluster.Node) error {
		return errors.Join(r.saveProfile(ctx, node, cpuQuery, ".cpu.pprof"), r.saveProfile(ctx, node, "heap", ".heap.pprof"))
	})
	if err != nil {
		r.OnStage(fmt.Sprintf("some profiles are missing, as is expected after a kill or pause: %v", err))
	}
}

func (r *localRun) saveProfile(ctx context.Context, node *localcluster.Node, query, suffix string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, node.DebugURL+"/debug/pprof/"+query, nil)
	if err != nil {
		return err
	}
	response, err := r.cluster.HTTPClient.Transport.RoundTrip(request) // Without the timeout of the client.
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s: %s", request.URL, response.Status)
	}
	return saveArtifact(r.options.ProfileDirectory, node, suffix, response.Body)
}

func saveArtifact(directory string, node *localcluster.Node, suffix string, content io.Reader) error {
	file, err := os.Create(filepath.Join(directory, strings.ReplaceAll(string(node.ID), "/", "-")+suffix))
	if err != nil {
		return err
	}
	_, err = io.Copy(file, content)
	return errors.Join(err, file.Close())
}
