package node

// In a build with cgo, Pebble allocates its caches and memtables with malloc, on whichever thread
// runs the goroutine. By default glibc keeps freed memory in one arena per thread, so RSS grows until
// each arena has held a memtable. These settings, applied before the runtime starts a thread, select
// one arena and return large blocks to the kernel. See journal/memory.md.

/*
#include <malloc.h>

#ifdef __GLIBC__
__attribute__((constructor)) static void configure_malloc(void) {
	mallopt(M_ARENA_MAX, 1);
	mallopt(M_MMAP_THRESHOLD, 128 << 10);
}
#endif
*/
import "C"
