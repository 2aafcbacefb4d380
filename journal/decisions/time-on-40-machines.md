# Where the time goes on 40 machines

## The questions

One machine cannot answer these: it has no round trips, its packets are cheap, and its hosts are equally fast.

1. Do the fixed log, skipping and the pace of two thirds carry the market open beside hosts that really lose CPU time?
2. Which stage takes the time of 400 members on 40 machines, and are the machines busy or waiting?
