# Protocol models of the later takeover and membership rules

| Rule | Model | Mutants |
|---|---|---|
| [K109](bugs/k109-takeover-awaits-old-owner.md): ignore the longest reply | `A-slow-tail`, exhaustive | `noS4IgnoreQuorum` |
| K323: a discarded copy needs a new epoch | The same | `noS4NewEpoch` |
| [K137](bugs/k137-concurrent-declarations.md): pending declarations | `D`, exhaustive | `noLossMajority`, `noLossPending`, `noLossSync`, `expirePendingLoss` |
| K138: join with the base boot that the move names | `B3-join-deep`, random | `noJoinBaseBoot` |
| K139: join after a catch-up in the old group, and inherit the marker | The same | `noJoinCatchUp`, `noInheritMarker` |
| [K139](bugs/k139-missed-move.md): W4, with stale witnesses | `J`, exhaustive | `noW4BaseBoot`, `noW4Generation`, `noW4Incarnation`, `noW4Replace` |

Model D showed [K491](bugs/k491-declaration-spreads-before-its-sync.md). It also showed that a coordinator's own reply need not be in its majority,
so that clause has no mutant. Its disks stay intact, and no declaration names the other's coordinator.

Precedence (L7; K101 and K108) has no model. It only makes an acceptor decline, and every model already lets any request stay undelivered.

Model B had never let a member resume under W3 after it had completed L5, although the server does. It now does, and finds no violation.
