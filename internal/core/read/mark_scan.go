package read

import (
	"cmp"
	"slices"
	"sort"

	"github.com/covey-live/baton/protocol"
)

// maxMarkScans holds the segments of a start time, an end time and the live end, with their neighbors.
const maxMarkScans = 8

// markScan reads the marks of one segment once for all searches of this node, one page at a time.
type markScan struct {
	service *Service
	// scanned is the range that marks cover.
	scanned SegmentRange
	marks   []protocol.ChunkHeader
	// waiters is not empty exactly while a page is being fetched.
	waiters []markWaiter
}

type markWaiter struct {
	source SegmentRange
	done   func([]protocol.ChunkHeader, error)
}

// openMarkScan may evict the least recently used scan, which still serves its waiters.
func (st *stream) openMarkScan(source SegmentRange) *markScan {
	scan := &markScan{service: st.service, scanned: source.limitLength(0)}
	if index := slices.IndexFunc(st.markScans, func(m *markScan) bool {
		return m.scanned.From == source.From && m.scanned.Segment.ID == source.Segment.ID && m.scanned.Segment.End == source.Segment.End
	}); index >= 0 {
		scan = st.markScans[index]
		st.markScans = slices.Delete(st.markScans, index, index+1)
	} else if len(st.markScans) == maxMarkScans {
		st.markScans = slices.Delete(st.markScans, 0, 1)
	}
	st.markScans = append(st.markScans, scan)
	return scan
}

func (m *markScan) addWaiter(waiter markWaiter) {
	isServed := m.serveWaiter(waiter)
	if isServed {
		return
	}
	m.waiters = append(m.waiters, waiter)
	if len(m.waiters) == 1 {
		m.fetchPage()
	}
}

func (m *markScan) serveWaiter(waiter markWaiter) (isServed bool) {
	if waiter.source.End > m.scanned.End {
		return false
	}
	count := sort.Search(len(m.marks), func(index int) bool { return m.marks[index].Offset >= waiter.source.End })
	marks := slices.Clip(m.marks[:count])
	m.service.env.Post(func() { waiter.done(marks, nil) })
	return true
}

func (m *markScan) fetchPage() {
	rest := slices.MaxFunc(m.waiters, func(a, b markWaiter) int { return cmp.Compare(a.source.End, b.source.End) }).source
	rest.From = m.scanned.End
	m.service.FetchMarks(rest, func(page []protocol.ChunkHeader, err error) {
		if err != nil {
			for _, waiter := range m.waiters {
				m.service.env.Post(func() { waiter.done(nil, err) })
			}
			m.waiters = nil
			return
		}
		m.marks, m.scanned.End = append(m.marks, page...), page[len(page)-1].End()
		m.waiters = slices.DeleteFunc(m.waiters, m.serveWaiter)
		if len(m.waiters) > 0 {
			m.fetchPage()
		}
	})
}
