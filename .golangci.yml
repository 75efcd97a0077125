version: "2"
linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - errorlint
    - forbidigo
    - gocritic
    - intrange
    - misspell
    - noinlineerr
    - nolintlint
    - unconvert
    - usestdlibvars
    - wastedassign
  # internal/core runs in the simulator, so it has no I/O, clock, lock or unseeded randomness.
  settings:
    depguard:
      rules:
        core:
          list-mode: lax
          files: ["**/internal/core/**", "!$test"]
          allow:
            - github.com/covey-live/baton/internal/core
            - github.com/covey-live/baton/protocol
          deny:
            - { pkg: github.com/covey-live/baton, desc: core imports only core and protocol }
            - { pkg: context, desc: core does not block }
            - { pkg: sync, desc: core runs in one sequence of events }
            - { pkg: golang.org/x/sync, desc: core runs in one sequence of events }
            - { pkg: crypto/rand, desc: use Env.Random }
            - { pkg: os, desc: core does no I/O }
            - { pkg: net, desc: core does no I/O }
            - { pkg: syscall, desc: core does no I/O }
            - { pkg: golang.org/x/sys, desc: core does no I/O }
        media:
          list-mode: lax
          files: ["**/internal/media/**"]
          deny:
            - { pkg: github.com/covey-live/baton/internal/node, desc: node imports media; what both use belongs in serverkit }
        serverkit:
          list-mode: lax
          files: ["**/internal/serverkit/**"]
          deny:
            - { pkg: github.com/covey-live/baton/internal/node, desc: node imports serverkit }
            - { pkg: github.com/covey-live/baton/internal/media, desc: media imports serverkit }
    gocritic:
      enabled-checks: [initClause, ruleguard]
      settings:
        ruleguard:
          failOn: all
          rules: ${base-path}/internal/lintrules/rules.go
    forbidigo:
      forbid:
        - { pattern: '^time\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTimer|NewTicker)$', msg: use env.Scheduler }
  exclusions:
    presets:
      - std-error-handling
    rules:
      - { linters: [forbidigo], path-except: internal/core/ }
      - { linters: [forbidigo], path: _test\.go }
formatters:
  enable:
    - gofmt
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
run:
  allow-parallel-runners: true
