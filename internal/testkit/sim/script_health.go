package sim

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/covey-live/baton/protocol"
)

func (s *scriptStep) describeConnections() string {
	var words []string
	hasDurations := must(strconv.ParseBool(s.takeOption("durations", "false")))
	for _, connection := range s.stream.GetRecord().Connections {
		word := fmt.Sprintf("%s:%s", connection.Node, connection.EndReason)
		if hasDurations && connection.EndReason != "" {
			word += ":" + (time.Duration(connection.DurationMilliseconds) * time.Millisecond).Round(time.Second).String()
		}
		words = append(words, word)
	}
	return abbreviateNodeIDs(strings.Join(words, " "))
}

func (s *scriptStep) adviseMove() {
	c := s.getConnection()
	c.node.Run(func() { c.server.owner.ObserveAdvice(protocol.Advice{MoveTo: "another node"}) })
}
