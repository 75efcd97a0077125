// Package performance has only tests. They limit figures that do not depend on the machine: the delays and
// counts of package loadmodel, and the allocations of real processes. They take several CPU minutes, so they
// require a flag:
//
//	go test ./internal/testkit/performance -v -measure
package performance
