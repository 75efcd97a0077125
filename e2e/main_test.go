// Package e2e tests the baton binary as users run it: real processes, sockets and disks.
package e2e

import (
	"testing"

	"github.com/covey-live/baton/internal/testenv"
)

func TestMain(m *testing.M) { testenv.RunMain(m) }
