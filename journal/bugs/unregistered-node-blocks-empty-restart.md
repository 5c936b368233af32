# A dead node without a registration blocked the restart of a shard without rows

**Found by** a model-run review, as a lead. It was then reproduced on nine processes.

- **Symptom.** A recovery of the controller lost the registration of node 10, which was down. `admin recover --shard` then refused to restart a shard without objects, because it "needs every registered node",
  while `admin decommission 10` answered that the node is not registered.
- **Cause.** The command asks every node in the running nodes' maps, from which a recovery removes nothing.
- **Fix.** The refusal stays: such a node can have received replicas after the survivor's last entry, and so can have the shard's last rows. The message and the manual now say that it counts, and the message
  says where to start it, with an empty disk if necessary.
- **Check.** The restart succeeded once an empty node 10 ran at its address. At another address, it succeeded after `admin add-node` of the earlier one. No test was added, because only a message changed.
