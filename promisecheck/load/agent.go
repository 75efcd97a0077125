package load

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/covey-live/baton/promisecheck/cluster"
	"github.com/covey-live/baton/promisecheck/history"
)

// runAgents runs `baton publish` on one new stream after another.
func (a *actor) runAgents(ctx context.Context, streamIndex int) {
	for runIndex := 0; ctx.Err() == nil; runIndex++ {
		executable := a.AgentExecutables[(streamIndex/4+runIndex)%len(a.AgentExecutables)]
		a.runStream(ctx, fmt.Sprintf("agent-%d-%d", streamIndex, runIndex), func(a *actor, ctx context.Context) { a.runAgent(ctx, executable) })
	}
}

func (a *actor) runAgent(ctx context.Context, executable string) {
	run := &history.AgentRun{ContentSeed: a.random.Uint64() >> 16, Interval: history.Interval{Start: a.History.Now()}}
	arguments := []string{executable, "publish", a.stream.Name}
	if run.ContentSeed%2 == 0 {
		arguments = append(arguments, "--transport", "quic")
	}
	if a.drawChance(2) {
		spoolDirectory := filepath.Join(a.Directory, a.stream.Name+".spool")
		defer os.RemoveAll(spoolDirectory)
		arguments = append(arguments, "--spool-directory", spoolDirectory)
		run.WasKilled = a.drawChance(2)
	}
	environment := a.buildClientEnvironment()
	logPath := filepath.Join(a.Directory, a.stream.Name+".log")
	reader, writer, err := os.Pipe()
	cluster.PanicOnError(err)
	process := cluster.StartProcess(a.Cluster.ClientHost, arguments, environment, reader, logPath)
	reader.Close()
	a.writeInput(ctx, writer, run)
	run.InputClosedAt = a.History.Now()
	if run.WasKilled {
		process.Stop(syscall.SIGKILL)
		// The newest executable must be able to finish the spool of any other.
		arguments[0] = a.AgentExecutables[0]
		process = cluster.StartProcess(a.Cluster.ClientHost, arguments, environment, nil, logPath)
	}
	writer.Close()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(finishTimeout, func() { process.Stop(syscall.SIGKILL) }) })()
	<-process.Exited
	if process.Error != nil {
		run.Error = fmt.Sprintf("%s: %v; see %s", executable, process.Error, logPath)
	}
	run.End = a.History.Now()
	a.stream.Agent = run
}

// buildClientEnvironment lists the nodes in a random order.
func (a *actor) buildClientEnvironment() []string {
	var urls []string
	for _, index := range a.random.Perm(len(a.Cluster.Nodes)) {
		urls = append(urls, a.Cluster.Nodes[index].URL)
	}
	return []string{"GOMAXPROCS=2", "BATON_SERVER=" + strings.Join(urls, ","), "BATON_TOKEN=" + a.Cluster.Token, "BATON_CA_FILE=" + a.Cluster.CAFile, "STATE_DIRECTORY=" + a.Directory}
}

func (a *actor) writeInput(ctx context.Context, writer *os.File, run *history.AgentRun) {
	deadline := time.Now().Add(10*time.Second + a.drawDuration(time.Minute))
	cluster.PanicOnError(writer.SetWriteDeadline(deadline))
	length := int64(a.bytesPerSecond) / int64(time.Second/chunkInterval)
	for range time.Tick(chunkInterval) {
		writtenBytes, err := writer.Write(history.GenerateContent(run.ContentSeed, run.InputBytes, length))
		run.InputBytes += int64(writtenBytes)
		if err != nil || ctx.Err() != nil {
			return
		}
	}
}
