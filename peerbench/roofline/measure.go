package main

import (
	"context"
	"crypto/rand"
	"hash/crc32"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

// sample is the result of one measurement. A gigabyte is 1e9 bytes.
type sample struct{ gigabytesPerSecond, cpuSecondsPerGigabyte float64 }

// operation returns the number of bytes that it processed.
type operation func() (int, error)

// measureOperations repeats each operation on its own goroutine for duration, and at least once.
// CPU time is that of the whole process.
func measureOperations(ctx context.Context, duration time.Duration, operations ...operation) (sample, error) {
	var totalBytes atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	startCPUSeconds, startTime := getCPUSeconds(), time.Now()
	for _, runOperation := range operations {
		group.Go(func() error {
			for ctx.Err() == nil {
				byteCount, err := runOperation()
				totalBytes.Add(int64(byteCount))
				if err != nil || time.Since(startTime) >= duration {
					return err
				}
			}
			return ctx.Err()
		})
	}
	err := group.Wait()
	gigabytes := float64(totalBytes.Load()) / 1e9
	return sample{gigabytes / time.Since(startTime).Seconds(), (getCPUSeconds() - startCPUSeconds) / gigabytes}, err
}

func getCPUSeconds() float64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only on invalid arguments.
	return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1e9
}

func measureChecksum(ctx context.Context, duration time.Duration) (sample, error) {
	chunk, table := make([]byte, chunkBytes), crc32.MakeTable(crc32.Castagnoli)
	rand.Read(chunk)
	var checksum uint32
	return measureOperations(ctx, duration, func() (int, error) {
		checksum = crc32.Update(checksum, table, chunk)
		return len(chunk), nil
	})
}
