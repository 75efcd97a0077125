package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

const mediaMTXConfiguration = `{rtmpAddress: %q, rtsp: false, hls: false, webrtc: false, srt: false,
  paths: {all_others: {record: true, recordFormat: fmp4, recordPath: "recordings/%%path/%%s-%%f"}}}
`

func findMediaMTXPrograms() error {
	_, serverErr := exec.LookPath("mediamtx")
	_, encoderErr := exec.LookPath("ffmpeg")
	return errors.Join(serverErr, encoderErr)
}

// runMediaMTX has one server record the streams of j from RTMP under directory. MediaMTX sends no acks,
// so the result's AckedBytes is the size of the recordings.
func runMediaMTX(ctx context.Context, directory string, j job) (result, error) {
	clipPath := filepath.Join(directory, "clip.flv")
	err := runFFmpeg(ctx, append(strings.Fields(fmt.Sprintf("-f lavfi -i testsrc2=size=640x360:rate=30 -t %g -c:v libx264 -preset ultrafast "+
		"-g 60 -b:v %[2]dk -minrate %[2]dk -maxrate %[2]dk -bufsize %dk -nal-hrd cbr", j.duration.Seconds(), j.bitrateKbps, j.bitrateKbps/10)), clipPath)...)
	if err != nil {
		return result{}, err
	}
	var ports reservedPorts
	defer ports.release()
	address, err := ports.reserveAddress()
	if err != nil {
		return result{}, err
	}
	var measured result
	cpuTime, err := serveWithMediaMTX(ctx, directory, address, j.streamCount, func() error {
		var group errgroup.Group
		for index := range j.streamCount {
			startDelay := j.rampDuration * time.Duration(index) / time.Duration(j.streamCount)
			seconds := (j.duration - startDelay).Seconds()
			measured.GeneratedBytes += int(seconds * float64(j.bitrateKbps) * 1000 / 8)
			group.Go(func() error {
				time.Sleep(startDelay)
				return runFFmpeg(ctx, "-re", "-i", clipPath, "-t", fmt.Sprint(seconds), "-c", "copy", "-f", "flv", fmt.Sprintf("rtmp://%s/broadcast%d", address, index))
			})
		}
		return group.Wait()
	})
	if err != nil {
		return result{}, err
	}
	measured.AckedBytes, err = sumFileSizes(filepath.Join(directory, "recordings"))
	measured.StreamsPerCore = float64(measured.AckedBytes) / streamBytesPerSecond / cpuTime.Seconds()
	if measured.AckedBytes < measured.GeneratedBytes*9/10 {
		measured.failure = fmt.Errorf("mediamtx recorded %d bytes, expected about %d", measured.AckedBytes, measured.GeneratedBytes)
	}
	return measured, err
}

// serveWithMediaMTX calls publish once the server listens on address, and returns the server's CPU time. It stops the server
// after that has closed connectionCount connections, because a publisher can exit before the server has read its bytes.
func serveWithMediaMTX(ctx context.Context, directory, address string, connectionCount int, publish func() error) (time.Duration, error) {
	err := os.WriteFile(filepath.Join(directory, "mediamtx.yml"), fmt.Appendf(nil, mediaMTXConfiguration, address), 0o600)
	if err != nil {
		return 0, err
	}
	server := exec.CommandContext(ctx, "mediamtx", "mediamtx.yml")
	server.Dir, server.SysProcAttr = directory, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	serverLog, err := server.StdoutPipe()
	if err != nil {
		return 0, err
	}
	err = server.Start()
	if err != nil {
		return 0, err
	}
	lines := bufio.NewScanner(serverLog)
	err = waitForLogLines(lines, "listener opened", 1)
	if err == nil {
		var reader sync.WaitGroup
		var logErr error
		reader.Go(func() {
			logErr = waitForLogLines(lines, "] closed: ", connectionCount)
			_ = server.Process.Signal(os.Interrupt) // It fails only if the server has already exited.
			_, _ = io.Copy(io.Discard, serverLog)
		})
		err = publish()
		if err != nil {
			_ = server.Process.Kill()
		}
		reader.Wait()
		err = errors.Join(err, logErr)
	}
	err = errors.Join(err, server.Wait())
	return server.ProcessState.UserTime() + server.ProcessState.SystemTime(), err
}

// waitForLogLines reads until count lines have contained text.
func waitForLogLines(lines *bufio.Scanner, text string, count int) error {
	var lastLine string
	for count > 0 && lines.Scan() {
		lastLine = lines.Text()
		if strings.Contains(lastLine, text) {
			count--
		}
	}
	if count > 0 {
		return fmt.Errorf("mediamtx exited: %s", lastLine)
	}
	return nil
}

func runFFmpeg(ctx context.Context, arguments ...string) error {
	output, err := exec.CommandContext(ctx, "ffmpeg", append([]string{"-v", "error", "-nostdin"}, arguments...)...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("ffmpeg: %w: %s", err, output)
	}
	return nil
}

func sumFileSizes(directory string) (byteCount int, err error) {
	err = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			byteCount += int(info.Size())
		}
		return err
	})
	return byteCount, err
}
