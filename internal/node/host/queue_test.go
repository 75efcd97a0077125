package host

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// blockLoop keeps an event running until unblock, which returns once the loop is idle. It requires a synctest bubble.
func blockLoop(loop *Loop) (unblock func()) {
	unblocked := make(chan struct{})
	go loop.Run(func() { <-unblocked })
	synctest.Wait()
	return func() {
		close(unblocked)
		synctest.Wait()
	}
}

func countQueuedEvents(loop *Loop) int {
	synctest.Wait()
	loop.mutex.Lock()
	defer loop.mutex.Unlock()
	return loop.queue.Len()
}

func TestReplyPrecedesEarlierNewWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop, startedCount, startedCountAtReply := NewLoop(), 0, -1
		unblock := blockLoop(loop)
		for range 1000 {
			go loop.RunNew(func() { startedCount++ })
		}
		synctest.Wait()
		loop.Submit(0, func() { startedCountAtReply = startedCount })
		unblock()
		require.Zero(t, startedCountAtReply)
		require.Equal(t, 1000, startedCount)
	})
}

func TestExpiredTimersShareOneEntryOfTheQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop, firedCount := NewLoop(), 0
		loop.Run(func() {
			for index := range 1000 {
				loop.AfterFunc(time.Second-time.Duration(index), func() { firedCount++ })
			}
		})
		unblock := blockLoop(loop)
		time.Sleep(2 * time.Second)
		require.Equal(t, 1, countQueuedEvents(loop))
		unblock()
		require.Equal(t, 1000, firedCount)
	})
}

// The first timer expires before the reply arrives, and must not take the second along.
func TestTimeoutDoesNotPrecedeReplyThatArrivedInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop := NewLoop()
		var order []string
		loop.Run(func() {
			loop.AfterFunc(time.Second, func() { order = append(order, "tick") })
			loop.AfterFunc(3*time.Second, func() { order = append(order, "timeout") })
		})
		unblock := blockLoop(loop)
		time.Sleep(2 * time.Second)
		loop.Submit(0, func() { order = append(order, "reply") })
		time.Sleep(2 * time.Second)
		unblock()
		require.Equal(t, []string{"tick", "reply", "timeout"}, order)
	})
}

func TestTimersFireOnTimeUnlessStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop, random := NewLoop(), rand.New(rand.NewPCG(1, 0))
		var expected, actual []time.Duration
		for range 500 {
			delay, isStopped := time.Duration(random.IntN(100))*time.Millisecond, random.IntN(2) == 0
			loop.Run(func() {
				loop.AfterFunc(math.MaxInt64, func() { t.Error("a timer with an infinite delay has fired") })
				timer := loop.AfterFunc(delay+time.Millisecond, func() { actual = append(actual, loop.Now()) })
				if isStopped {
					loop.AfterFunc(delay, timer.Stop)
				} else {
					expected = append(expected, loop.Now()+delay+time.Millisecond)
				}
			})
			time.Sleep(time.Millisecond)
		}
		time.Sleep(time.Second)
		loop.Stop()
		slices.Sort(expected)
		require.Equal(t, expected, actual)
	})
}

func TestSubmitWaitsBeyondItsLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop := NewLoop()
		for range 2 { // The second pass shows that the first has released its bytes.
			var order []int
			unblock := blockLoop(loop)
			go func() {
				for index := range 10 {
					loop.Submit(maxSubmittedBytes/4, func() { order = append(order, index) })
				}
			}()
			require.Equal(t, 4, countQueuedEvents(loop))
			unblock()
			require.Equal(t, []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}, order)
		}
	})
}

func TestInputOfClientsWaitsLongBeforeThatOfPeers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop, runCount := NewLoop(), 0
		unblock := blockLoop(loop)
		go func() {
			for range 2 * maxInputCount {
				loop.SubmitInput(func() { runCount++ })
			}
		}()
		require.Equal(t, maxInputCount+1, countQueuedEvents(loop))
		loop.Submit(0, func() {})
		unblock()
		require.Equal(t, 2*maxInputCount, runCount)
	})
}

func TestDelayIsTheAgeOfTheOldestWorkInProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop := NewLoop()
		unblock := blockLoop(loop)
		go loop.RunNew(func() {})
		for range 3 {
			time.Sleep(time.Second)
			loop.Submit(0, func() {})
		}
		require.Equal(t, 2*time.Second, loop.GetDelay())
		unblock()
		require.Zero(t, loop.GetDelay())
	})
}

func TestCallerReturnsWhileLoopStaysBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop := NewLoop()
		finished := make(chan struct{})
		loop.Run(func() {
			go func() {
				for range 100 {
					loop.Submit(0, func() { time.Sleep(maxCallerDuration) })
				}
				loop.Run(func() {})
				close(finished)
			}()
			time.Sleep(time.Nanosecond)
		})
		require.Less(t, loop.Now(), 3*maxCallerDuration)
		<-finished
	})
}

func TestConcurrentEventsRunOnceAndInTheOrderOfTheirCaller(t *testing.T) {
	const callerCount, eventCount = 8, 2000
	loop, totalCount := NewLoop(), 0
	var callers, tasks sync.WaitGroup
	for range callerCount {
		callers.Go(func() {
			nextIndex := 0
			for index := range eventCount {
				event := func() {
					if index == nextIndex {
						nextIndex++
						totalCount++
					}
					if index%3 == 0 {
						tasks.Add(1)
						loop.Defer(tasks.Done)
					}
				}
				switch index % 4 {
				case 0:
					loop.RunNew(event)
				case 3:
					loop.Run(event)
				default:
					loop.Submit(0, event)
				}
			}
		})
	}
	callers.Wait()
	tasks.Wait()
	require.Equal(t, callerCount*eventCount, totalCount)
}

func BenchmarkRun(b *testing.B) {
	loop := NewLoop()
	for b.Loop() {
		loop.Run(func() {})
	}
}

func BenchmarkTimer(b *testing.B) {
	loop := NewLoop()
	for b.Loop() {
		loop.Run(func() { loop.AfterFunc(time.Second, func() {}).Stop() })
	}
}
