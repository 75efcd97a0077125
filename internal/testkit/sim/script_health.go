package sim

import (
	"fmt"
	"strings"
)

func (s *scriptStep) describeConnections() string {
	var words []string
	for _, connection := range s.stream.GetRecord().Connections {
		words = append(words, fmt.Sprintf("%s:%s", connection.Node, connection.EndReason))
	}
	return abbreviateNodeIDs(strings.Join(words, " "))
}
