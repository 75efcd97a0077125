package main

import (
	"context"
	"errors"
	"fmt"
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

// transcodePreview joins at the live edge, and runs until the broadcast ends.
func (j mediaJobs) transcodePreview(started protocol.Event) error {
	options := client.ReaderOptions{Follow: true, Range: client.ReadRange{StartsAtLatestKeyframe: true}}
	return j.runFFmpeg(started.Data, options, "preview.mp4", "-vf", "scale=-2:144", "-fps_mode", "passthrough", "-c:v", "libx264", "-preset", "veryfast", "-c:a", "aac")
}

// cutClip saves the middle third of a broadcast.
func (j mediaJobs) cutClip(ended protocol.Event) error {
	for listed, err := range client.ListBroadcasts(context.Background(), j.config, client.BroadcastFilter{Stream: ended.Data.Stream}) {
		if err != nil {
			return err
		}
		if listed.ID == ended.Data.Broadcast {
			third := listed.EndedAt.Sub(listed.StartedAt) / 3
			period := client.ReadRange{StartTime: listed.StartedAt.Add(third), EndTime: listed.EndedAt.Add(-third)}
			return j.runFFmpeg(ended.Data, client.ReaderOptions{Range: period}, "clip.mp4", "-c", "copy")
		}
	}
	return errors.New("the broadcast has been deleted")
}

// runFFmpeg feeds ffmpeg from a client.Reader, which continues on another node if its own fails.
func (j mediaJobs) runFFmpeg(source protocol.EventData, options client.ReaderOptions, fileSuffix string, outputOptions ...string) error {
	reader, err := client.NewReader(j.config, source.Stream, options)
	if err != nil {
		return err
	}
	defer reader.Close()
	path := filepath.Join(j.outputDirectory, source.Broadcast+"-"+fileSuffix)
	command := exec.Command("ffmpeg", slices.Concat([]string{"-v", "error", "-y", "-f", "mpegts", "-i", "-"}, outputOptions, []string{"file:" + path})...)
	command.Stdin, command.Stderr = reader, os.Stderr
	// After a broadcast has timed out, the reader ends with CodeIncomplete. Run returns that only if ffmpeg succeeded.
	err = command.Run()
	if protocol.GetCode(err) == protocol.CodeIncomplete {
		fmt.Println("wrote", path, "(incomplete: the publisher did not end the broadcast)")
		return nil
	} else if err != nil {
		return err
	}
	fmt.Println("wrote", path)
	return nil
}
