package repair

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestQueueRunsEachKeyOnceAtItsHighestPriority(t *testing.T) {
	queue := newWorkQueue[string](1)
	var started []string
	var releases []func()
	addJob := func(key string, priority int) {
		require.True(t, queue.addJob(key, priority, func(release func()) { started, releases = append(started, key), append(releases, release) }))
	}
	addJob("running", 2)
	addJob("two copies", 2)
	addJob("degraded", 2)
	addJob("one copy", 1)
	addJob("degraded", 1)
	addJob("running", 0)
	require.Zero(t, queue.getPriority("running"))
	for index := range 4 {
		require.Len(t, started, index+1)
		releases[index]()
	}
	require.Equal(t, []string{"running", "one copy", "degraded", "two copies"}, started)
	require.Empty(t, queue.jobs)
}

func TestMostUrgentJobWaitsOnlyForOthersOfItsPriority(t *testing.T) {
	queue := newWorkQueue[string](1)
	var started []string
	releases := map[string]func(){}
	addJob := func(key string, priority int) {
		queue.addJob(key, priority, func(release func()) { started, releases[key] = append(started, key), release })
	}
	addJob("slow", priorityMissingCopy)
	addJob("waiting", priorityOneRegion)
	addJob("first", priorityOneCopy)
	addJob("second", priorityOneCopy)
	require.Equal(t, []string{"slow", "first"}, started)
	releases["slow"]()
	releases["first"]()
	require.Equal(t, []string{"slow", "first", "second"}, started)
}

func TestReplacedJobNeverRunsForALaterOneOfItsKey(t *testing.T) {
	queue := newWorkQueue[string](1)
	var started []string
	releases := map[string]func(){}
	addJob := func(key, name string, priority int) {
		queue.addJob(key, priority, func(release func()) { started, releases[name] = append(started, name), release })
	}
	addJob("other", "other", 1)
	addJob("news", "replaced", 1)
	addJob("news", "urgent", 0)
	releases["urgent"]()
	addJob("news", "later", 1)
	releases["other"]()
	require.Equal(t, []string{"other", "urgent", "later"}, started)
}
