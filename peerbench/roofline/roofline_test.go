package main

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReportComputesFloorAndDiskCeiling(t *testing.T) {
	var output strings.Builder
	require.NoError(t, printReport(&output, nil, []run{{
		directSmall: {1.35, 0.5}, directLarge: {1.2, 0.15}, bufferedSmall: {1, 1.5},
		plainChunk: {1, 0.8}, tlsBatch: {1, 2}, checksumChunk: {20, 0.05},
	}}))
	require.Regexp(t, `TLS between nodes +5\.00-5\.00 +267-267\n`, output.String()) // 0.8/2 + 2*2 + 3*(0.05+0.15)
	require.Contains(t, output.String(), "disk ceiling: 600-600 streams")
}

func TestRooflineMeasuresEverythingAndDeletesItsData(t *testing.T) {
	directory := t.TempDir()
	var output strings.Builder
	require.NoError(t, measureRoofline(&output, options{dataDirectory: directory, diskDuration: time.Millisecond, cpuDuration: 20 * time.Millisecond, runCount: 1}))
	require.Contains(t, output.String(), "disk ceiling")
	require.NotRegexp(t, "NaN|Inf", output.String())
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}
