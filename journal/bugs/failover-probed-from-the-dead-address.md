# A host that failed over paged as total loss

**Found by** a tester (model-run), on Linux routers.

**How it showed.** The main interface went down, and the host's connections went on by its backup. The agent sent by the backup from the dead interface's address. So did one that restarted on the backup, after the main uplink came back.

**Cause.** Flows moved only when the host lost their address, and Linux keeps that of an interface that is down. The host's choice was followed only after such a loss, which a restart forgot.

**Fix** (`agent/renumber.go`). Every 2 s the host is asked for the source of 16 targets in turn. A target moves if 64 answers in a row are not its own, so a host that picks either of two uplinks keeps its flows. An address that no target uses any more takes no pins, and is no longer the first that peers are given. The list of stand-ins went.

**Tests.** `TestAnAgentFailsOverWithItsHost` fails without it. `TestFlowsStayOnAHostThatPicksEitherUplink` guards the other side.

**Cost.** Eight UDP sockets a second, which send nothing.
