package read

// Usage holds the counts that are 0 on a node without readers.
type Usage struct {
	StreamCount, PendingCount, DownloadCount, TransferCount, SenderCount, QueuedCount, RunningBytes, ReadAheadBytes, CachedBytes int
}

func (s *Service) GetUsage() Usage {
	return Usage{
		len(s.streams), s.pendingCount, len(s.downloads), len(s.transfers), len(s.pieceSenders), len(s.diskQueue.byPosition),
		s.bulkFetches.runningBytes + s.archiveFetches.runningBytes + s.urgentFetches.runningBytes, s.readAheadBytes, s.fetchedChunks.countBytes(),
	}
}
