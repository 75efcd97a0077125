# K1660: the resume of a session that a late node has closed gets `overloaded`

**Found by** a tester (a model): nodes with a quorum refused such resumes 258 times in one check.

**Fixed: a session that is moving.** A late node keeps its new sessions while others have room for them. The moves that it had just advised counted against that room, so it then closed those very sessions,
and they lost their admission on the way. A session with advice to move now has until it is 2 s behind (`TestNewSessionThatIsMovingKeepsItsAdmission`). That costs nothing else.

**Open.** A session that is closed before it has been on time for 2 s, with no node to move to, needs admission again. A `Hello` tells no bitrate, so a node finds its capacity only by exceeding it.
If such a session kept its admission, its resume could not be refused, and an overload would never end. `TestStarvedNewSessionMustBeAdmittedAgain` asserts that.
