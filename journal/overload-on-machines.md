# Overload on separate machines

**Questions.** [The runs for groups](static-groups.md#separate-machines) left four that one machine cannot answer, because its links and its CPUs are not separate.

1. Did an executor send the four late copies late, or did they wait in the network?
2. What limits one group to 125,000/s, and why does it land less beyond that? This takes ten machines.
3. Do four groups land 500,000/s? This takes 33.
4. What do a power loss, a partition and a pause cost at 40,000/s? This takes nine.
