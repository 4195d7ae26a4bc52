# What no gateway can know after a loss of state

Each section gives two executions that the running nodes cannot tell apart, and shows that neither waiting nor refusing is right in both. An independent model tester has [checked](reviews/identity.md#proofs-and-limits) the first two, which are now limits.

## Every disk is lost, and every copy is silent

**Claim.** Let a cluster be able to start as its guides describe. Then for every wait there is an execution in which it opens a flow under a configuration that a confirmed change has replaced.

**Execution A.** An operator installs gateways G with files F, keys K and empty state directories. A new host H with credential C starts, and connects. No other process has ever run.

**Execution B.** The same cluster has run before. A change through the API has revoked C, or has given H's block of ports to a host X, which has flows on it. Every gateway then loses its disk, and is installed again from F and K. Every inside endpoint with a copy, X among them, is paused or cut off. H starts without state, and connects.

1. G and H have the same files, keys and disks in A and B. The other endpoints send nothing that arrives, so G and H receive only each other's datagrams. Given the same clocks and random numbers, they take the same steps by induction.
2. The wall clock cannot tell them apart: for any time since `pumice init` in B, A's operator may have installed that late.
3. In A the flow must open at some time T. The guides of 0.4.0 have no further step, and a released guide must keep working. Refusing or waiting for ever is so wrong in A, where no cluster could ever start.
4. Let B's silence outlast T. By 1, the flow opens at T in B too: at the revoked backend, or on the ports of X's flows.
5. Nobody else can prevent it. X is paused, and its flows must survive, so it cannot give up its tuples. A server without an agent knows nothing of the cluster. H holds C and chooses its own disk.
6. No choice of port avoids it. The change may have given any port to X, and G's inputs are the same for each such change.

**What the proof assumes.** Only step 3: a new cluster needs no command that declares it new. With such a command, as etcd's `--initial-cluster-state`, B would refuse until its operator restored a backup or issued that command, and the command would again give step 4. It would stop every deployment that follows the released guides, and every site of 0.4.0 without `state_directory` at its first restart without running endpoints.

**Bound.** It needs every copy to be lost or silent for the whole discovery, and ends when one is heard. The [attempts](startup-discovery.md#what-remains-and-why) with markers all fail at step 1.

## State from before a return to 0.4.0

A gateway's `FILE.state` can win a conflict against the history that a site has begun under 0.4.0. A history that merely continues under 0.4.0 descends from the saved one, and there is no conflict. The site must have lost every copy in between.

**Execution A.** Gateway G saves history P in `FILE.state`, and returns to 0.4.0, which never opens that directory. The site loses every copy in memory, and begins history Q. G is upgraded again. The operator expects Q.

**Execution B.** G saves P, with a confirmed revocation, and stops. Its peers still run 0.4.0 without a directory. They and the endpoints lose every copy, and begin Q from their files. G starts. Its disk is the only one with the confirmed changes.

1. G's disk is equal in both, since 0.4.0 writes nothing there. The peers and endpoints have Q in both, and 0.4.0's messages do not say whether G's host has run it. Let the peers have forgotten G in A, as after their own restarts.
2. Discarding P loses a confirmed change in B.
3. Waiting, as G does beside a peer of 0.3, keeps P from the peers. In B they then serve the revoked backend for as long as it waits. Refusing G's own new flows does not stop them.
4. So G must send P. From then on the peers' rule decides which side of the conflict opens flows. It is 0.4.0's, depends only on P and Q, and G must agree with it or give out other tuples than they do.
5. G could instead send a generation that descends from both. That is the same in A and B too, so each entry in which P and Q differ is wrong in one of them.

The result is an ordinary conflict: established flows continue, both sides' revocations apply, `status` shows it, and `--resolve` ends it. The steps for a return to 0.4.0 delete the directory.

## No proof: a crashed gateway that has missed a change

[Its two executions](startup-discovery.md#what-remains-and-why) are indistinguishable, but waiting for every saved member is safe in both. Its price is that a site opens no flow after a power loss until an operator has evicted each gateway that did not boot. That is a choice, so it stays a bug.
