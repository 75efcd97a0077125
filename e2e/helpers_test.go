package e2e

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/internal/config"
	"github.com/covey-live/baton/internal/core/cluster/topology"
	"github.com/covey-live/baton/internal/testkit/faults"
	"github.com/covey-live/baton/internal/testkit/localcluster"
	"github.com/covey-live/baton/internal/testkit/testenv"
	"github.com/covey-live/baton/protocol"
)

// waitTimeout only turns a hang into a failure. It asserts nothing about speed.
const waitTimeout = 90 * time.Second

// testCluster is a local cluster whose methods fail the test on an error.
type testCluster struct {
	*localcluster.Cluster
	t *testing.T
}

// startCluster starts the five default cities, after edits have changed the spec. The test fails
// if a node exits unexpectedly, and a failed test prints the end of every node's log.
func startCluster(t *testing.T, edits ...func(*localcluster.Spec)) testCluster {
	t.Helper()
	spec := localcluster.DefaultSpec(t.TempDir())
	spec.Executable = testenv.BuildBaton(t)
	for _, edit := range edits {
		edit(&spec)
	}
	cluster, err := localcluster.Start(t.Context(), spec)
	require.NoError(t, err)
	cluster.HTTPClient.Timeout = waitTimeout
	t.Cleanup(func() {
		cluster.Close()
		for _, node := range cluster.Nodes {
			assert.Zero(t, node.CountUnexpectedExits(), "unexpected exits of node %s", node.ID)
			assertNoDataRace(t, readFile(t, node.LogFile))
			if t.Failed() {
				t.Logf("log of node %s:\n%s", node.ID, node.ReadLogTail())
			}
		}
	})
	return testCluster{cluster, t}
}

// assertNoDataRace checks the diagnostics of a process, which GOFLAGS=-race builds with the detector.
func assertNoDataRace(t *testing.T, diagnostics []byte) {
	t.Helper()
	_, report, found := bytes.Cut(diagnostics, []byte("WARNING: DATA RACE"))
	assert.False(t, found, "data race:%.6000s", report)
}

// startClient starts baton with the cluster's token, and servers in order of preference.
func (c testCluster) startClient(servers []*localcluster.Node, arguments ...string) *process {
	c.t.Helper()
	command := exec.Command(testenv.BuildBaton(c.t), arguments...)
	command.Env = append(os.Environ(),
		"BATON_SERVER="+strings.Join(localcluster.ListURLs(servers...), ","),
		"BATON_TOKEN="+c.Token,
		"XDG_STATE_HOME="+c.Directory,
		"BATON_CA_FILE="+filepath.Join(c.Directory, config.CAFileName))
	return startProcess(c.t, command)
}

// publishBytes appends data to stream and ends it.
func (c testCluster) publishBytes(servers []*localcluster.Node, stream string, data []byte) {
	c.t.Helper()
	publisher := c.startClient(servers, "publish", stream)
	publisher.writeInput(data)
	publisher.requireSuccess()
}

// readStream returns every committed byte of stream.
func (c testCluster) readStream(servers []*localcluster.Node, stream string) []byte {
	c.t.Helper()
	return c.startClient(servers, "read", stream).requireSuccess()
}

// sendRequest sends a request with the cluster's token, and returns the status and the body.
func (c testCluster) sendRequest(node *localcluster.Node, method, path string) (int, []byte) {
	c.t.Helper()
	request, err := http.NewRequestWithContext(c.t.Context(), method, node.URL+path, nil)
	require.NoError(c.t, err)
	request.Header.Set("Authorization", "Bearer "+c.Token)
	request.Close = true
	response, err := c.HTTPClient.Do(request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	return response.StatusCode, body
}

// waitForStream returns the first status of stream, as node reports it, that isExpected accepts.
func (c testCluster) waitForStream(node *localcluster.Node, stream string, isExpected func(protocol.StreamStatus) bool) (status protocol.StreamStatus) {
	c.t.Helper()
	waitUntil(c.t, "stream "+stream+" has the expected status", func() bool {
		code, body := c.sendRequest(node, http.MethodGet, "/v1/streams/"+stream)
		status = protocol.StreamStatus{}
		require.NoError(c.t, json.Unmarshal(body, &status))
		return code == http.StatusOK && isExpected(status)
	})
	return status
}

// waitForCommit waits until node reports that at least byteCount bytes of stream are committed.
func (c testCluster) waitForCommit(node *localcluster.Node, stream string, byteCount int) protocol.StreamStatus {
	c.t.Helper()
	return c.waitForStream(node, stream, func(status protocol.StreamStatus) bool { return int(status.CommittedOffset) >= byteCount })
}

// sumMetric returns the total of a metric over nodes.
func (c testCluster) sumMetric(nodes []*localcluster.Node, name string) (total float64) {
	c.t.Helper()
	for _, node := range nodes {
		samples, err := node.ReadMetrics(c.t.Context())
		require.NoError(c.t, err)
		total += samples[name]
	}
	return total
}

// isolateNodes partitions isolated from the other nodes. Without arguments it heals the network.
func (c testCluster) isolateNodes(isolated ...*localcluster.Node) {
	c.t.Helper()
	c.blockPairs(func(a, b *localcluster.Node) bool {
		return slices.Contains(isolated, a) != slices.Contains(isolated, b)
	})
}

// isolateEveryNode leaves no node with a quorum, so a publisher cannot fail over.
func (c testCluster) isolateEveryNode() {
	c.t.Helper()
	c.blockPairs(func(a, b *localcluster.Node) bool { return a != b })
}

func (c testCluster) blockPairs(isBlocked func(a, b *localcluster.Node) bool) {
	c.t.Helper()
	for _, node := range c.Nodes {
		var blocked []topology.NodeID
		for _, peer := range c.Nodes {
			if isBlocked(node, peer) {
				blocked = append(blocked, peer.ID)
			}
		}
		require.NoError(c.t, node.SetConditions(faults.Conditions{BlockedFrom: blocked}))
	}
}

// startNode starts a stopped node and waits until it is ready.
func (c testCluster) startNode(node *localcluster.Node) {
	c.t.Helper()
	require.NoError(c.t, node.Start())
	c.waitUntilReady(node)
}

func (c testCluster) waitUntilReady(node *localcluster.Node) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
	defer cancel()
	require.NoError(c.t, node.WaitUntilReady(ctx))
}

// process is a child process that is killed when the test ends.
type process struct {
	t              *testing.T
	command        *exec.Cmd
	stdin          io.WriteCloser
	stdout, stderr lockedBuffer
	exited         chan struct{}
}

func startBaton(t *testing.T, arguments ...string) *process {
	t.Helper()
	return startProcess(t, exec.Command(testenv.BuildBaton(t), arguments...))
}

// startProcess starts command and collects its output. A Stdout that is already set gets a copy.
func startProcess(t *testing.T, command *exec.Cmd) *process {
	t.Helper()
	stdin, err := command.StdinPipe()
	require.NoError(t, err)
	p := &process{t: t, command: command, stdin: stdin, exited: make(chan struct{})}
	if command.Stdout == nil {
		command.Stdout = io.Discard
	}
	command.Stdout, command.Stderr = io.MultiWriter(&p.stdout, command.Stdout), &p.stderr
	command.SysProcAttr = localcluster.NewChildAttributes()
	require.NoError(t, command.Start())
	go func() {
		_ = command.Wait() // ProcessState has the result.
		close(p.exited)
	}()
	// All processes of a test die together, so none is left blocked on a pipe to another.
	context.AfterFunc(t.Context(), func() { _ = command.Process.Kill() })
	t.Cleanup(func() {
		<-p.exited
		assertNoDataRace(t, p.stderr.getBytes())
		if t.Failed() {
			t.Logf("standard error of %.200s:\n%s", command, p.stderr.getBytes())
		}
	})
	return p
}

func (p *process) writeInput(data []byte) {
	p.t.Helper()
	_, err := p.stdin.Write(data)
	require.NoError(p.t, err)
}

func (p *process) sendSignal(signal os.Signal) {
	p.t.Helper()
	require.NoError(p.t, p.command.Process.Signal(signal))
}

func (p *process) waitForOutput(byteCount int) {
	p.t.Helper()
	waitUntil(p.t, "standard output has the expected size", func() bool { return len(p.stdout.getBytes()) >= byteCount })
}

// waitForExit returns the exit code.
func (p *process) waitForExit() int {
	p.t.Helper()
	select {
	case <-p.exited:
	case <-time.After(waitTimeout):
		p.t.Fatalf("%s did not exit within %s", p.command, waitTimeout)
	}
	return p.command.ProcessState.ExitCode()
}

// requireSuccess closes standard input, requires exit code 0 and returns standard output.
func (p *process) requireSuccess() []byte {
	p.t.Helper()
	p.stdin.Close()
	require.Zero(p.t, p.waitForExit(), "exit code of %s", p.command)
	return p.stdout.getBytes()
}

// requireFailure requires exit code 1, and expectedText on standard error.
func (p *process) requireFailure(expectedText string) {
	p.t.Helper()
	require.Equal(p.t, 1, p.waitForExit(), "exit code of %s", p.command)
	require.Contains(p.t, string(p.stderr.getBytes()), expectedText)
}

type lockedBuffer struct {
	mutex sync.Mutex
	data  []byte
}

func (b *lockedBuffer) Write(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.data = append(b.data, data...)
	return len(data), nil
}

func (b *lockedBuffer) getBytes() []byte {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return slices.Clip(b.data)
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(25 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "timed out waiting until %s", description)
	}
}

func readFile(t *testing.T, path string) []byte {
	t.Helper()
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	return data
}

func generateRandomBytes(byteCount int) []byte {
	data := make([]byte, byteCount)
	rand.Read(data)
	return data
}

// requireEqualBytes is like require.Equal, but does not print megabytes of difference.
func requireEqualBytes(t *testing.T, expected, actual []byte) {
	t.Helper()
	require.True(t, bytes.Equal(expected, actual), "contents differ: expected %d bytes, actual %d", len(expected), len(actual))
}
