# An agent did not follow its host to a new address

**Found by** an independent check of the clients (model-run).

**How it showed.** After an IPv6 address changed, the agent never probed IPv6 again, and its site read healthy through 30% loss. After an IPv4 address changed, it reported 99% loss of its own for 90 s.

**Cause.** A target was aimed again only once its flows had been dead for a minute. A failed send is no loss, so the IPv6 flows never died.

**Fix.** Every 2 s the agent asks whether its host still has each address that it probes from. If not, and another has a route, it retires those flows, discards the probes under way, traces anew and tells the cluster.
Asking whether the route's source has changed would not do: a host with two uplinks may pick either.

**Test.** `TestAnAgentFollowsItsHostToANewAddress`. **Cost.** One socket every 2 s for each address. **Left:** a host with `ip_nonlocal_bind` seems to hold every address.

## The reflector answered forbidden addresses

The same check counted 2,122 packets in 50 s to an agent in `--forbidden`. The reflector asked only whether the sender was in the fleet, and now asks the list too (`TestReflectorSendsNothingToAForbiddenAgent`).

That made a forbidden agent report its peers as losing everything, as a later check found. It now takes no peer while the cluster's list holds its own address (`TestAForbiddenAgentDoesNotTakeItsPeersSilenceForLoss`). **Left:** it cannot know of a peer's own `--forbidden`, so flows that were running when that peer restarted with one show as lost.

## The fix stranded an agent whose address was away for seconds

An independent check (model-run) took an address away for 5 s. The agent moved to what the kernel offered in the gap, a link-local or a management address. The host never lost that one, so the agent stayed, and its site read healthy. Duplicate address detection makes such a gap in a plain IPv6 renumbering.

An IPv6 source must now be global. A target that has moved also keeps asking for the route's source, and takes each one that it has not used since the loss, so two uplinks cannot make it swing. Traces from a source that was left are dropped, since each held up its target for a minute. The address goes back into the agent's hello, in the lost one's place.

**Tests.** `TestAnAgentLeavesAFallbackAddressOnceItsHostHasABetterOne`, `TestALinkLocalSourceIsNoWayOut`. **Cost.** After a move, up to 16 more sockets every 2 s.

**Not explained.** With peers on the renumbered uplink, 30% loss that began 15 s after the move opened no incident in 4 of 9 runs, though the agent probed and reported it. Three of those had the hello in the wrong order, since mended. The build before this fix missed it in none of 5.
