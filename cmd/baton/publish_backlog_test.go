package main

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/covey-live/baton/client"
)

func TestBacklogIsReportedOnlyWhileItGrows(t *testing.T) {
	var reporter backlogReporter
	status := client.PublisherStatus{RecommendedBitsPerSecond: 3_000_000, UplinkBitsPerSecond: 4_000_000}
	// changeBacklog returns the output of secondCount seconds, in which the backlog changes by change.
	changeBacklog := func(secondCount int, change time.Duration) string {
		var output strings.Builder
		for range 4 * secondCount {
			status.UnackedDuration += change / time.Duration(4*secondCount)
			status.UnackedBytes, status.LiveDelay = status.UnackedDuration.Milliseconds()*750, status.UnackedDuration
			reporter.printEvent(&output, status)
		}
		return output.String()
	}
	require.Empty(t, changeBacklog(20, 20*time.Second), "an outage has its own message")
	status.IsConnected = true
	require.Empty(t, changeBacklog(20, -20*time.Second))

	output := changeBacklog(25, 10*time.Second)
	require.Contains(t, output, "viewers are 3.0 s behind, and the backlog is growing: the uplink carries 4 Mbps; lower the encoder's total bitrate to 3 Mbps\n")
	require.Equal(t, 3, strings.Count(output, "warning"))
	require.Equal(t, "the backlog has cleared\n", changeBacklog(10, -10*time.Second))

	status.IsBacklogFull = true
	require.Equal(t, 1, strings.Count(changeBacklog(10, 0), "slowed down for --max-backlog"))
}

func TestUplinkThatDeliversNothingIsReportedOnceAsDown(t *testing.T) {
	var reporter backlogReporter
	var output strings.Builder
	status := client.PublisherStatus{IsConnected: true, RecommendedBitsPerSecond: 557_000}
	for status.LiveDelay < 10*time.Second {
		status.UnackedBytes, status.LiveDelay = status.UnackedBytes+100_000, status.LiveDelay+publishProgressInterval
		reporter.printEvent(&output, status)
		require.Equal(t, status.LiveDelay >= minReportedBacklog, output.Len() > 0)
	}
	require.Regexp(t, "^warning: no byte reaches the node[^\n]*\n$", output.String())
}

func TestBacklogBehindLiveReadersIsNoWarning(t *testing.T) {
	var reporter backlogReporter
	var output strings.Builder
	status := client.PublisherStatus{IsConnected: true, RecommendedBitsPerSecond: 3_000_000, UplinkBitsPerSecond: 4_000_000, UnackedDuration: 25 * time.Second, LiveDelay: 1300 * time.Millisecond}
	for range 2 * backlogSampleCount {
		status.UnackedBytes += 100_000
		reporter.printEvent(&output, status)
	}
	require.Empty(t, output.String())
}

func TestEndOfARecoveredSessionIsNoResume(t *testing.T) {
	var output strings.Builder
	printPublishEvents(&output, client.PublisherStatus{LastResume: client.ResumeEvent{Node: "ams/1"}}, client.PublisherStatus{})
	require.Empty(t, output.String())
}
