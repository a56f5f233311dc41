# Votes first in overload (Z11)

A node that could judge each vehicle every 0.6 to 0.9 s judged every turn, since after a shown one the next would have come too late for the vehicle's votes.
The queue now brings that next turn forward, so the one between can be shown at a third of the cost.
