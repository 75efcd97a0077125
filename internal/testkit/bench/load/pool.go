package load

import (
	"context"
	"fmt"
	"io"
	"net/rpc"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/covey-live/baton/internal/node/fdtable"
	"github.com/covey-live/baton/internal/testkit/bench/report"
	"github.com/covey-live/baton/internal/testkit/workload"
)

const (
	// maxWorkerClientCount keeps a worker below its file descriptor limit while its clients race
	// several connections each.
	maxWorkerClientCount     = maxWorkerDescriptorCount / 8
	maxWorkerDescriptorCount = 20_000
	// ballastBytes is never touched. It makes collections rare and the heap size steady, so that the
	// runtime does not keep returning pages to the kernel and faulting them in again.
	ballastBytes = 256 << 20
	serviceName  = "Generator"
)

// WorkerArguments make the baton executable call ServeWorker.
var WorkerArguments = []string{"bench", "worker"}

// pipes is the connection between a pool and one of its workers.
type pipes struct {
	io.Reader
	io.WriteCloser
}

// ServeWorker serves the parent process on input and output. It returns as soon as input or ctx
// ends, even during a call, and the process must then exit.
func ServeWorker(ctx context.Context, input io.Reader, output io.WriteCloser) error {
	defer runtime.KeepAlive(make([]byte, ballastBytes))
	fdtable.Reserve(maxWorkerDescriptorCount)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	server := rpc.NewServer()
	err := server.RegisterName(serviceName, &generator{ctx: ctx})
	if err != nil {
		return err
	}
	// ServeConn waits for running calls after the end of its input, so the copy detects the end.
	requests, requestWriter := io.Pipe()
	go server.ServeConn(pipes{requests, output})
	go func() {
		_, _ = io.Copy(requestWriter, input)
		cancel()
	}()
	<-ctx.Done()
	return nil
}

// Pool is a set of worker processes that share the streams of a job.
type Pool struct {
	commands []*exec.Cmd
	clients  []*rpc.Client
}

// StartPool starts the workers of job from the baton executable. The caller must call Close.
func StartPool(ctx context.Context, executable string, plan *workload.Plan, job Job) (*Pool, error) {
	pool := &Pool{}
	shares := splitStreams(plan, job.StreamIndexes)
	for range shares {
		err := pool.startWorker(ctx, slices.Concat(job.WorkerPrefix, []string{executable}, WorkerArguments), max(2, runtime.GOMAXPROCS(0)/len(shares)))
		if err != nil {
			pool.Close()
			return nil, fmt.Errorf("start a load worker: %w", err)
		}
	}
	var group errgroup.Group
	for index, client := range pool.clients {
		share := job
		share.StreamIndexes = shares[index]
		group.Go(func() error { return client.Call(serviceName+".Prepare", share, &struct{}{}) })
	}
	err := group.Wait()
	if err != nil {
		pool.Close()
		return nil, fmt.Errorf("prepare a load worker: %w", err)
	}
	return pool, nil
}

// splitStreams deals streams out in turn, so that each worker has a share of every group and site.
func splitStreams(plan *workload.Plan, streamIndexes []int) [][]int {
	clientCount := 0
	for _, index := range streamIndexes {
		clientCount += 1 + len(plan.Streams[index].Readers)
	}
	shares := make([][]int, 1+clientCount/maxWorkerClientCount)
	for rank, index := range streamIndexes {
		shares[rank%len(shares)] = append(shares[rank%len(shares)], index)
	}
	return shares
}

func (p *Pool) startWorker(ctx context.Context, arguments []string, cpuCount int) error {
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Env, command.Stderr = append(os.Environ(), fmt.Sprintf("GOMAXPROCS=%d", cpuCount)), os.Stderr
	input, err := command.StdinPipe()
	if err != nil {
		return err
	}
	output, err := command.StdoutPipe()
	if err != nil {
		return err
	}
	err = command.Start()
	if err != nil {
		return err
	}
	p.commands, p.clients = append(p.commands, command), append(p.clients, rpc.NewClient(pipes{output, input}))
	return nil
}

// Close ends the input of each worker, and waits until it has exited.
func (p *Pool) Close() {
	for _, client := range p.clients {
		client.Close()
	}
	for _, command := range p.commands {
		_ = command.Wait() // A worker that exited early has already failed a call.
	}
}

// Run runs the clients from start, and returns after the drain.
func (p *Pool) Run(start time.Time) error {
	_, err := callWorkers(p, "Run", start, func(_, _ *struct{}) {})
	return err
}

// GetProgress may be called while another method runs.
func (p *Pool) GetProgress() (*Progress, error) {
	return callWorkers(p, "GetProgress", struct{}{}, (*Progress).merge)
}

// GetMeasurements returns the metrics of the clients, after Run.
func (p *Pool) GetMeasurements() (*report.Measurements, error) {
	return callWorkers(p, "GetMeasurements", struct{}{}, (*report.Measurements).Merge)
}

// Audit reads every stream and returns the violations, after Run.
func (p *Pool) Audit(request AuditRequest) (*report.Measurements, error) {
	request.Concurrency = 1 + request.Concurrency/len(p.clients)
	return callWorkers(p, "Audit", request, (*report.Measurements).Merge)
}

// callWorkers calls method on all workers in parallel, and merges their replies.
func callWorkers[T any](p *Pool, method string, argument any, merge func(total, reply *T)) (*T, error) {
	done := make(chan *rpc.Call, len(p.clients))
	for _, client := range p.clients {
		client.Go(serviceName+"."+method, argument, new(T), done)
	}
	total := new(T)
	for range p.clients {
		call := <-done
		if call.Error != nil {
			return nil, fmt.Errorf("call %s on a load worker: %w", method, call.Error)
		}
		merge(total, call.Reply.(*T))
	}
	return total, nil
}
