package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"github.com/covey-live/baton/client"
	"github.com/covey-live/baton/protocol"
)

type mediaJobs struct {
	config          client.Config
	outputDirectory string
}

// transcodePreview joins at the live edge, and runs until the broadcast ends. If the event arrives after that, it reads the recording.
func (j mediaJobs) transcodePreview(started protocol.Event) error {
	reader, err := client.NewReader(j.config, started.Data.Stream, client.ReaderOptions{Follow: true, Range: client.ReadRange{StartsAtLatestKeyframe: true}})
	if err != nil {
		return err
	}
	defer reader.Close()
	// The reader follows the broadcast that is the latest at its first byte, which is this one unless it has ended since.
	input := bufio.NewReader(reader)
	_, readErr := input.Peek(1)
	broadcast, err := j.findBroadcast(started.Data)
	outputOptions := []string{"-vf", "scale=-2:144", "-fps_mode", "passthrough", "-c:v", "libx264", "-preset", "veryfast", "-c:a", "aac"}
	switch {
	case err != nil:
		return err
	case broadcast.EndOffset != nil:
		reader.Close()
		recording := client.ReaderOptions{Offset: broadcast.StartOffset, Range: client.ReadRange{EndOffset: *broadcast.EndOffset}}
		return j.convertRange(started.Data, recording, "preview.mp4", outputOptions...)
	case readErr != nil:
		return readErr
	default:
		return j.runFFmpeg(started.Data, input, "preview.mp4", outputOptions...)
	}
}

// cutClip saves the middle third of a broadcast.
func (j mediaJobs) cutClip(ended protocol.Event) error {
	broadcast, err := j.findBroadcast(ended.Data)
	if err != nil {
		return err
	}
	third := broadcast.EndedAt.Sub(broadcast.StartedAt) / 3
	period := client.ReadRange{StartTime: broadcast.StartedAt.Add(third), EndTime: broadcast.EndedAt.Add(-third)}
	return j.convertRange(ended.Data, client.ReaderOptions{Range: period}, "clip.mp4", "-c", "copy")
}

func (j mediaJobs) findBroadcast(source protocol.EventData) (protocol.Broadcast, error) {
	for listed, err := range client.ListBroadcasts(context.Background(), j.config, client.BroadcastFilter{Stream: source.Stream}) {
		if err != nil || listed.ID == source.Broadcast {
			return listed, err
		}
	}
	return protocol.Broadcast{}, errors.New("the broadcast has been deleted")
}

// convertRange feeds ffmpeg from a client.Reader, which continues on another node if its own fails.
func (j mediaJobs) convertRange(source protocol.EventData, options client.ReaderOptions, fileSuffix string, outputOptions ...string) error {
	reader, err := client.NewReader(j.config, source.Stream, options)
	if err != nil {
		return err
	}
	defer reader.Close()
	return j.runFFmpeg(source, reader, fileSuffix, outputOptions...)
}

func (j mediaJobs) runFFmpeg(source protocol.EventData, input io.Reader, fileSuffix string, outputOptions ...string) error {
	path := filepath.Join(j.outputDirectory, source.Broadcast+"-"+fileSuffix)
	command := exec.Command("ffmpeg", slices.Concat([]string{"-v", "error", "-y", "-f", "mpegts", "-i", "-"}, outputOptions, []string{"file:" + path})...)
	command.Stdin, command.Stderr = input, os.Stderr
	// After a broadcast has timed out, the reader ends with CodeIncomplete. Run returns that only if ffmpeg succeeded.
	err := command.Run()
	if protocol.GetCode(err) == protocol.CodeIncomplete {
		fmt.Println("wrote", path, "(incomplete: the publisher did not end the broadcast)")
		return nil
	} else if err != nil {
		return err
	}
	fmt.Println("wrote", path)
	return nil
}
