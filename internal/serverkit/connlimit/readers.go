package connlimit

import (
	"container/list"
	"io"
)

// readerTable groups the active connections of readers by tenant. Each method takes constant time, and requires the limiter's mutex.
type readerTable struct {
	tenants map[string]*tenantReaders
	// ranks[n] lists the tenants that have n+1 readers. The last list is not empty.
	ranks []*list.List
}

type tenantReaders struct {
	name string
	// readers is oldest first.
	readers list.List
	rank    *list.Element
}

type activeReader struct {
	socket io.Closer
	tenant *tenantReaders
	// element is nil after removeReader.
	element *list.Element
}

func (t *readerTable) addReader(tenantName string, socket io.Closer) *activeReader {
	tenant, found := t.tenants[tenantName]
	if !found {
		tenant = &tenantReaders{name: tenantName}
		t.tenants[tenantName] = tenant
	}
	reader := &activeReader{socket: socket, tenant: tenant}
	reader.element = tenant.readers.PushBack(reader)
	t.updateRank(tenant, tenant.readers.Len()-1)
	return reader
}

func (t *readerTable) removeReader(reader *activeReader) {
	reader.tenant.readers.Remove(reader.element)
	reader.element = nil
	t.updateRank(reader.tenant, reader.tenant.readers.Len()+1)
}

func (t *readerTable) updateRank(tenant *tenantReaders, previousCount int) {
	if previousCount > 0 {
		t.ranks[previousCount-1].Remove(tenant.rank)
	}
	count := tenant.readers.Len()
	if count > len(t.ranks) {
		t.ranks = append(t.ranks, list.New())
	}
	if count > 0 {
		tenant.rank = t.ranks[count-1].PushBack(tenant)
	} else {
		delete(t.tenants, tenant.name)
	}
	if last := len(t.ranks) - 1; t.ranks[last].Len() == 0 {
		t.ranks = t.ranks[:last]
	}
}

// findPreemptibleReader returns the newest reader of the tenant that has most, if that has at least two more than tenantName, or nil.
func (t *readerTable) findPreemptibleReader(tenantName string) *activeReader {
	minCount := 2
	if tenant, found := t.tenants[tenantName]; found {
		minCount += tenant.readers.Len()
	}
	if len(t.ranks) < minCount {
		return nil
	}
	largest := t.ranks[len(t.ranks)-1].Front().Value.(*tenantReaders)
	return largest.readers.Back().Value.(*activeReader)
}
