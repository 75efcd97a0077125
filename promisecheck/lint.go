//go:build ruleguard

package main

// golangci-lint compiles the rules of internal/lintrules within this module, so go.mod must keep this requirement.
import _ "github.com/quasilyte/go-ruleguard/dsl"
