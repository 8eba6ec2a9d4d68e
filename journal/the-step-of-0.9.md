# The step of 0.9 on 48 machines

**Questions.** One host has no tunnels, no 32 teams at a hub, and no machines that are robbed in spells. So it cannot say:

1. Is the step of 64 workers with pieces and real rows within 1.3 times bare sockets on the same fleet, and how far below 0.8.0's?
2. Do replicas bring it below bare sockets while the fleet is robbed?
3. Where does the time of `night` go, before and after?

The targets are stated for 48 machines of 8 cores, and fewer would leave the gang no choice among them. Four machines rehearse the scripts first.
