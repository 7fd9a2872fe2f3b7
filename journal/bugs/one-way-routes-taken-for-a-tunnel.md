# One-way routes were taken for a tunnel

**Found by** `TestLossyBranchIsNamed`, on kernel routers. The bug came with [the fix for tunnels](claim-ends-inside-a-tunnel.md), and was never released.

**How it showed.** One of 16 branches loses 3%, in a network whose routes send every reply on along the path. The verdict stayed a segment.
In virtual time none of the 16 branches was named alone in 90 s, and the first name took up to 85 s. 14f837d names each alone within 18 s.

**Cause.** A claim took in the next link whenever its routers' lost replies went on past its end, unless flows on that very step came back.
Every flow on the step after a lossy branch has crossed the branch, so none could.

**Fix.** Only the replies of routers that quote an MPLS label count for that rule. All of 64 virtual runs, four on each branch, then named the link alone within 24 s.

**Test.** The script "one branch, where one-way routes send every reply on along the path", which fails on 4 seeds of 4 without the fix.

**Cost.** A tunnel whose routers answer by way of its end and quote no label is judged as in 14f837d, so a fault on its last link can be put on its first.

**What did not work.** An exception for flows that plainly part let a run on kernel routers pass, but none of the virtual ones.
