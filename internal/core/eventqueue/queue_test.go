package eventqueue

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWorkInProgressGoesFirstAndEachPriorityKeepsItsOrder(t *testing.T) {
	var queue Queue[int]
	queue.Push(PriorityNew, 3)
	queue.Push(PriorityInProgress, 1)
	queue.Push(PriorityNew, 4)
	queue.Push(PriorityInProgress, 2)
	for expected := 1; expected <= 4; expected++ {
		require.Equal(t, expected, queue.Pop())
	}
	require.Zero(t, queue.Len())
}

func TestNoPriorityStarves(t *testing.T) {
	var queue Queue[Priority]
	queue.Push(PriorityInProgress, PriorityInProgress)
	queue.Push(PriorityNew, PriorityNew)
	counts := map[Priority]int{}
	for range 10 * (maxConsecutiveCount + 1) {
		priority := queue.Pop()
		counts[priority]++
		queue.Push(priority, priority)
	}
	require.Equal(t, map[Priority]int{PriorityInProgress: 10 * maxConsecutiveCount, PriorityNew: 10}, counts)
}
