package sim

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/covey-live/baton/internal/core/standby"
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
	c.node.Run(func() { c.server.owner.RecordAdvice(standby.Advice{MoveTo: c.node.ID}) })
}

func (s *scriptStep) appendTimedChunk() string {
	c := s.getConnection()
	c.encoder.produceChunk(100)
	c.encoder.chunks[len(c.encoder.chunks)-1].Timestamp = must(time.ParseDuration(s.takeOption("timestamp", "0s")))
	c.flush()
	return s.awaitReply(c)
}
