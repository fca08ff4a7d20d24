# Where the time goes at the peak, on 0.3.1

## The question

This was written before any machine was borrowed. One machine of 32 cores carries 552 nodes at only 30,000 operations a second, and its times measure its own queue of processes.
The earlier runs of the peak recorded the worst outage, but not its phases, nor what the machines did meanwhile.

**At 2,000,000 operations a second on 60,000 connections, how far are a rack's outage and a request's latency from what the machines allow? Which phase has the time, are the machines busy or waiting in it, and why are the last shards last?**

The load needs 138 servers of four cores, 96 generators and two observers, as [the last run of the peak](real-machines-for-0.3.0.md) showed. A run on nine machines tries the scripts first.
