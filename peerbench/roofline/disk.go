package main

import (
	"context"
	"crypto/rand"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"time"
)

// writerCount is two concurrent writes for each replica.
const writerCount = 2 * replicaCount

// measureDisk appends batchBytes and calls fdatasync, in one file per writer, opened with openFlags.
func measureDisk(ctx context.Context, duration time.Duration, dataDirectory string, openFlags, batchBytes int) (sample, error) {
	directory, err := os.MkdirTemp(dataDirectory, "roofline")
	if err != nil {
		return sample{}, err
	}
	defer os.RemoveAll(directory)
	// O_DIRECT requires aligned memory.
	batch, err := syscall.Mmap(-1, 0, batchBytes, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE)
	if err != nil {
		return sample{}, err
	}
	defer func() { _ = syscall.Munmap(batch) }()
	rand.Read(batch)

	var writers []operation
	for index := range writerCount {
		file, err := os.OpenFile(filepath.Join(directory, strconv.Itoa(index)), os.O_CREATE|os.O_WRONLY|openFlags, 0o600)
		if err != nil {
			return sample{}, err
		}
		defer file.Close()
		writers = append(writers, func() (int, error) {
			_, err := file.Write(batch)
			if err != nil {
				return 0, err
			}
			return len(batch), syscall.Fdatasync(int(file.Fd()))
		})
	}
	return measureOperations(ctx, duration, writers...)
}
