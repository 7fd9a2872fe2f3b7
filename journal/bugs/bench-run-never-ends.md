# Two agents could answer each other for ever

**Found** when a share of `lab bench --loop --class plain --runs 96 --seed 8000` ran out of time. `--family chain --seed 8073` never left `flows.NewWorld`.

**Cause.** Both sites were behind NATs. A far agent's reply left from its NAT's address, and at the near NAT met the binding of another agent's reflector.
The emulator, which plays far agents, answered every datagram that reached one. So the two reflectors passed that packet to and fro.

The real agent had the same fault. It refused only a packet whose two ports were equal, which a NAT or a different `--reflect-port` defeats.
In a written case, one stray reply drew 509 packets in 10 s, and would have gone on until one was lost. Both addresses must be in the fleet.

**Fix.** A reply is never answered. The agent knows one by its receive timestamp, which a sender leaves at zero. That replaces the comparison of ports.

**Tests.** `TestTwoReflectorsDoNotAnswerEachOther`, `TestAReplyThatANATMisdeliversIsNotAnswered`. The run now ends in 26 s.

**Cost.** RFC 8762 has a reflector ignore those bytes. Another maker's sender that fills them gets no answer, but only the cluster's agents ever did.
