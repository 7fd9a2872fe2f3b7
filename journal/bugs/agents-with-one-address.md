# Agents with one private address were one agent to the solver

**Found by** a tester, on Linux routers in closed namespaces, with three agents at 172.17.0.2 behind NAT.

**How it showed.** One sick agent opened a lasting verdict on its site's healthy uplink. With addresses of their own, none opened.

**Cause.** An agent's place was its source address. The well agents' flows crossed that place too, and cleared it.

**Fix.** The place of an agent holds its name as well (`agentOf`), and draws and look-ups go by both.

**Test.** `TestAgentsWithOneAddressAreDifferentPlaces`. The emulator gives each agent an address of its own, so the whole case was run only in namespaces: with 30% or 99% loss at one agent, no verdict opened in one run each.

[Gateways with one address](gateways-with-one-address.md) had the same fault.

**Left.** The census of a dark agent, `byHost`, `inside` and the court's list of sick agents still go by address.
