package env

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIterationSkipsTheEntriesThatItsBodyAddsOrDeletes(t *testing.T) {
	var ordered OrderedMap[string, int]
	for value, key := range []string{"a", "b", "c", "d"} {
		ordered.Set(key, value)
	}
	var visited []int
	for key, value := range ordered.All() {
		visited = append(visited, value)
		if key == "a" {
			ordered.Delete("d")
			ordered.Delete("b")
			ordered.Set("b", 4)
			ordered.Set("c", 5)
			ordered.Delete("a")
		}
	}
	require.Equal(t, []int{0, 5}, visited)
	require.Equal(t, map[string]int{"b": 4, "c": 5}, maps.Collect(ordered.All()))
}
