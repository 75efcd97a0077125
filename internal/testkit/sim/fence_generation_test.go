package sim

import "testing"

func TestTakeoverUsesTheAnnouncedFenceGeneration(t *testing.T) {
	state := startScript(1, 5, "connect a => resumed=0\nappend a => acked=100")
	for range 3 {
		for _, node := range state.Nodes {
			state.GetEngine(node).Replica.StartFenceGeneration()
		}
	}
	state.continueScript(`
		run 500ms
		append a => acked=200
		connect d => resumed=200
		append d => acked=300
		crash d
		connect e => resumed=300
		append e => acked=400
	`)
}
