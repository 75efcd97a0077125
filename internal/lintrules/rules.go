//go:build ruleguard

// Package lintrules holds the ruleguard rules that .golangci.yml applies to every module.
package lintrules

import "github.com/quasilyte/go-ruleguard/dsl"

// assignmentInHeader rejects an assignment in the header of an if or switch statement.
// The check initClause rejects a call statement there, and the linter noinlineerr the declaration of an error.
func assignmentInHeader(m dsl.Matcher) {
	m.Match(`$*_ = $*_`, `$_ += $_`, `$_ -= $_`, `$_ *= $_`, `$_ /= $_`, `$_ %= $_`, `$_ |= $_`, `$_ &= $_`, `$_ ^= $_`, `$_ &^= $_`, `$_ <<= $_`, `$_ >>= $_`).
		Where(m["$$"].Node.Parent().Is("IfStmt") || m["$$"].Node.Parent().Is("SwitchStmt")).
		Report(`move this assignment out of the header, to its own line`)
}
