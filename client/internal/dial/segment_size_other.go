//go:build !unix

package dial

// limitSegmentSize does nothing: Windows has no such option, and detects lost large packets by itself.
func limitSegmentSize(uintptr, int) {}

func getSegmentSize(uintptr) int { return 0 }
