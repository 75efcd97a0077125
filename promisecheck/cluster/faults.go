package cluster

import (
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/covey-live/baton/promisecheck/history"
)

// fault is one injection in progress. Its methods return after they have removed the fault.
type fault struct {
	*Cluster
	record   history.Fault
	targets  []*Node
	random   *rand.Rand
	duration time.Duration
}

// injectFault calls inject, waits until targets are ready, and records the fault.
func (c *Cluster) injectFault(kind string, targets []*Node, seed uint64, inject func(*fault)) {
	f := &fault{Cluster: c, targets: targets, random: rand.New(rand.NewPCG(seed, 0)), record: history.Fault{Kind: kind}}
	f.duration = time.Duration(500+f.random.IntN(6000)) * time.Millisecond
	for _, node := range targets {
		f.record.Nodes = append(f.record.Nodes, node.Name)
	}
	f.record.Start = c.history.Now()
	inject(f)
	f.applyToTargets(func(node *Node) { node.waitUntilReady() })
	f.record.End = c.history.Now()
	history.Append(c.history, &c.history.Faults, f.record)
}

func (f *fault) applyToTargets(apply func(*Node)) {
	var group sync.WaitGroup
	for _, node := range f.targets {
		group.Go(func() { apply(node) })
	}
	group.Wait()
}

func (f *fault) isTarget(index int) bool {
	return slices.ContainsFunc(f.targets, func(node *Node) bool { return node.index == index })
}

func (f *fault) isInOneSite() bool {
	return !slices.ContainsFunc(f.targets, func(node *Node) bool { return node.site != f.targets[0].site })
}

// restartTargets calls stop for each target, and starts it again at once or after the duration.
func (f *fault) restartTargets(stop func(*Node)) {
	f.applyToTargets(stop)
	if f.random.IntN(3) == 0 {
		f.record.Kind += "+no_witness"
		f.applyToTargets(func(node *Node) { node.removeDirectories(witnessDirectory) })
	}
	if f.random.IntN(3) > 0 {
		time.Sleep(f.duration)
	}
	f.applyToTargets((*Node).start)
	f.record.IsSiteOutage = f.isInOneSite()
}

func (f *fault) killTargets()      { f.restartTargets((*Node).kill) }
func (f *fault) terminateTargets() { f.restartTargets((*Node).terminate) }

func (f *fault) eraseDisks() {
	f.restartTargets(func(node *Node) {
		node.kill()
		node.removeDirectories(dataDirectory)
	})
}

func (f *fault) rollBackDisks() {
	f.applyToTargets(func(node *Node) {
		node.kill()
		node.saveSnapshot()
		node.start()
		node.waitUntilReady()
	})
	time.Sleep(3*time.Second + f.duration)
	f.restartTargets(func(node *Node) {
		node.kill()
		node.restoreSnapshot()
	})
}

func (f *fault) pauseTargets() {
	if f.random.IntN(5) == 0 {
		f.duration = 20 * time.Second
	}
	f.applyToTargets(func(node *Node) { node.process.sendSignal(syscall.SIGSTOP) })
	time.Sleep(f.duration)
	f.applyToTargets(func(node *Node) { node.process.sendSignal(syscall.SIGCONT) })
	f.record.IsSiteOutage = f.isInOneSite()
}

func (f *fault) slowDisks() {
	delay := time.Duration(50+f.random.IntN(1500)) * time.Millisecond
	f.applyToTargets(func(node *Node) { node.setSyncDelay(delay) })
	time.Sleep(f.duration)
	f.applyToTargets(func(node *Node) { node.setSyncDelay(0) })
}

// dropPackets applies lossRate to the packets between a target and another host that match.
func (f *fault) dropPackets(lossRate float64, matches func(source, destination int) bool) history.Interval {
	defer f.network.addRule(func(source, destination int) float64 {
		if f.isTarget(source) != f.isTarget(destination) && matches(source, destination) {
			return lossRate
		}
		return 0
	})()
	start := f.history.Now()
	time.Sleep(f.duration)
	return history.Interval{Start: start, End: f.history.Now()}
}

func isBetweenNodes(source, destination int) bool { return max(source, destination) < clientIndex }

func (f *fault) partitionFromPeers() {
	interval := f.dropPackets(1, isBetweenNodes)
	if f.isInOneSite() {
		f.record.IsSiteOutage, f.record.Isolation = true, interval
	}
}

func (f *fault) partitionFromAll() {
	f.dropPackets(1, func(int, int) bool { return true })
	f.record.IsSiteOutage = f.isInOneSite()
}

func (f *fault) partitionOneWay() {
	isOutbound := f.random.IntN(2) == 0
	f.dropPackets(1, func(source, destination int) bool {
		return isBetweenNodes(source, destination) && f.isTarget(source) == isOutbound
	})
}

// partitionPartially leaves nodes that reach both sides.
func (f *fault) partitionPartially() {
	parity := f.random.IntN(2)
	f.dropPackets(1, func(source, destination int) bool {
		return isBetweenNodes(source, destination) && (source+destination)%2 == parity
	})
}

func (f *fault) losePackets() {
	f.dropPackets(0.01+0.2*f.random.Float64(), func(int, int) bool { return true })
}

// restartDuringOutage restarts the process of a node in another site, which must become ready
// while the targets are down.
func (f *fault) restartDuringOutage() {
	f.applyToTargets((*Node).kill)
	time.Sleep(f.duration / 4)
	f.injectFault("restart", []*Node{f.pickOtherNode()}, f.random.Uint64(), func(restart *fault) {
		restart.applyToTargets((*Node).kill)
		restart.applyToTargets((*Node).start)
	})
	time.Sleep(6 * time.Second)
	f.applyToTargets((*Node).start)
	f.record.IsSiteOutage = true
}

func (f *fault) pickOtherNode() *Node {
	others := slices.DeleteFunc(slices.Clone(f.Nodes), func(node *Node) bool { return f.isTarget(node.index) })
	return others[f.random.IntN(len(others))]
}

// eraseIfAllowed follows the runbook for a working disk, and erases as soon as can-erase agrees.
func (f *fault) eraseIfAllowed() (isErased bool) {
	target := f.targets[0]
	f.askCanErase(true)
	target.terminate()
	for deadline := time.Now().Add(25 * time.Second); !isErased && time.Now().Before(deadline); time.Sleep(250 * time.Millisecond) {
		isErased = f.askCanErase(false)
	}
	if isErased {
		target.removeDirectories(dataDirectory)
	}
	target.start()
	f.record.IsSiteOutage = true
	return isErased
}

func (f *fault) askCanErase(isRunning bool) bool {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	var reply struct {
		CanErase bool `json:"can_erase"`
	}
	name := f.targets[0].Name
	statusCode := f.Call(ctx, f.pickOtherNode(), http.MethodGet, "/v1/cluster/can-erase?targets="+name, &reply)
	if statusCode == http.StatusOK {
		history.Append(f.history, &f.history.EraseAnswers, history.EraseAnswer{At: f.history.Now(), Node: name, WasRunning: isRunning, CanErase: reply.CanErase})
	}
	return reply.CanErase
}
