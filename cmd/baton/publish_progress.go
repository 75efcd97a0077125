package main

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/dustin/go-humanize"
	"golang.org/x/term"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/protocol"
)

const (
	publishProgressInterval = 250 * time.Millisecond
	// bitrateSampleCount samples span 2 s, a common keyframe interval.
	bitrateSampleCount = 9
	eraseTerminalLine  = "\r\x1b[K"
	moveCursorUp       = "\x1b[A"
)

// reportPublishProgress prints a line for each change of state until publisher stops. On a
// terminal it also keeps a status line up to date.
func reportPublishProgress(output io.Writer, publisher *client.Publisher, isLive bool) {
	statusOutput := io.Discard
	if isTerminal(output) {
		statusOutput = output
	}
	previous := client.PublisherStatus{Paths: make([]client.PathStatus, len(publisher.GetStatus().Paths))}
	wrappedRowCount := 0
	var backlog backlogReporter
	var ackedSamples []int64
	for ticks := time.Tick(publishProgressInterval); ; {
		select {
		case <-ticks:
		case <-publisher.Done():
		}
		status := publisher.GetStatus()
		fmt.Fprint(statusOutput, eraseTerminalLine+strings.Repeat(moveCursorUp+eraseTerminalLine, wrappedRowCount))
		printPublishEvents(output, previous, status)
		if publisher.Err() != nil {
			return
		}
		if isLive {
			backlog.printEvent(output, status)
		}
		ackedSamples = append(ackedSamples[max(0, len(ackedSamples)+1-bitrateSampleCount):], status.AckedBytes)
		span := time.Duration(max(1, len(ackedSamples)-1)) * publishProgressInterval
		line := formatStatusLine(status, 8*float64(status.AckedBytes-ackedSamples[0])/span.Seconds())
		fmt.Fprint(statusOutput, line)
		previous, wrappedRowCount = status, countWrappedRows(statusOutput, line)
	}
}

// reportRecovery says how the input relates to what earlier runs wrote to the spool directory.
func reportRecovery(output io.Writer, status client.PublisherStatus) {
	switch {
	case status.RepeatedBytes > 0:
		fmt.Fprintf(output, "skipping the first %d bytes of the input, which the spool's session already has\n", status.RepeatedBytes)
	case status.RecoveredBytes > 0:
		fmt.Fprintf(output, "warning: the whole input is appended after %d bytes that earlier runs wrote to the spool; any part that repeats them is stored twice\n", status.RecoveredBytes)
	}
}

// printLine replaces the status line of a terminal.
func printLine(output io.Writer, format string, arguments ...any) {
	if isTerminal(output) {
		format = eraseTerminalLine + format
	}
	fmt.Fprintf(output, format+"\n", arguments...)
}

// countWrappedRows returns the number of terminal rows that line takes after its first.
func countWrappedRows(output io.Writer, line string) int {
	if descriptor, found := findTerminal(output); found {
		width, _, err := term.GetSize(descriptor)
		if err == nil && width > 0 {
			return (utf8.RuneCountInString(line) - 1) / width
		}
	}
	return 0
}

func printPublishEvents(output io.Writer, previous, status client.PublisherStatus) {
	if resume := status.LastResume; resume != previous.LastResume && resume != (client.ResumeEvent{}) {
		fmt.Fprintf(output, "publishing to %s (%s) at epoch %d from offset %d\n", resume.Node, resume.Endpoint.URL, resume.Epoch, resume.Offset)
	}
	if status.LastError != nil && classifyError(status.LastError) != classifyError(previous.LastError) {
		fmt.Fprintf(output, "disconnected: %v\n", addAdvice(status.LastError))
	}
	for index, path := range status.Paths {
		printPathEvent(output, previous.Paths[index], path)
	}
	if isInputStalled(status) && !isInputStalled(previous) {
		fmt.Fprintf(output, "buffer full at %s unacked: the input is paused until acks arrive, so a live encoder may drop frames; --buffer-size raises the limit\n", humanize.Bytes(uint64(status.UnackedBytes)))
	}
	printDiskEvents(output, previous, status)
}

// classifyError is equal for errors that a user would fix in the same way.
func classifyError(err error) string {
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	_, isUnresolved := errors.AsType[*net.DNSError](err)
	return fmt.Sprint(protocol.GetCode(err), isUntrusted, isUnresolved)
}

func printDiskEvents(output io.Writer, previous, status client.PublisherStatus) {
	if status.HasSpoolGap && !previous.HasSpoolGap {
		fmt.Fprintln(output, "warning: the previous run stopped while it could not write the spool, and lost what it held in memory; the new input follows the spool in a new session")
	}
	switch {
	case status.DiskError != nil && previous.DiskError == nil:
		fmt.Fprintf(output, "warning: continuing from memory, which holds less and is lost in a crash: %v\n", status.DiskError)
	case status.DiskError == nil && previous.DiskError != nil:
		fmt.Fprintln(output, "the disk takes unacked bytes again")
	}
}

func printPathEvent(output io.Writer, previous, path client.PathStatus) {
	switch {
	case path.Interface == "":
	case path.LastError != nil && previous.LastError == nil:
		fmt.Fprintf(output, "path down: %v\n", path.LastError)
	case path.ConnectionCount > 0 && previous.LastError != nil:
		fmt.Fprintf(output, "path up: interface %q\n", path.Interface)
	}
}

// isInputStalled excludes the brief waits of a file that is read faster than it is committed.
func isInputStalled(status client.PublisherStatus) bool {
	return status.IsBufferFull && (status.LastError != nil || status.UnackedDuration > 10*time.Second)
}

func formatStatusLine(status client.PublisherStatus, bitsPerSecond float64) string {
	server := "connecting"
	if status.IsConnected {
		server = fmt.Sprintf("%s  epoch %d", status.LastResume.Node, status.LastResume.Epoch)
	}
	line := fmt.Sprintf("%s  %s  unacked %.1f s (%s)", server, formatBitrate(uint64(bitsPerSecond)),
		status.UnackedDuration.Seconds(), humanize.Bytes(uint64(status.UnackedBytes)))
	if status.LiveDelay > 0 && status.LiveDelay < status.UnackedDuration-clearedBacklog {
		line += fmt.Sprintf("  live %.1f s", status.LiveDelay.Seconds())
	}
	if status.RecommendedBitsPerSecond > 0 {
		line += "  recommended " + formatBitrate(uint64(status.RecommendedBitsPerSecond))
	}
	if status.IsBufferFull {
		line += "  buffer full"
	}
	for _, path := range status.Paths {
		if status.IsConnected {
			line += "  " + formatPath(path)
		}
	}
	return line
}

// formatPath returns, for example, "[wwan0 3.1 Mbps 82 ms x4]" for 4 connections.
func formatPath(path client.PathStatus) string {
	name := cmp.Or(path.Interface, "uplink")
	if path.ConnectionCount == 0 {
		return fmt.Sprintf("[%s down]", name)
	}
	connections := fmt.Sprint("x", path.ConnectionCount)
	if path.IsQUIC {
		connections = "quic"
	}
	return fmt.Sprintf("[%s %s %d ms %s]", name, formatBitrate(uint64(path.BitsPerSecond)), path.RoundTrip.Milliseconds(), connections)
}
