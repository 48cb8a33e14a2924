# What a packet costs, and which ones can go

**The problem.** At full size an empty block costs a machine 0.95 s, and 0.42 s of that is in the kernel and the machines' tunnel. Nearly half of the TCP segments carry no data.

## The question for real machines

On loopback an acknowledgement is handled within the sender's own system call, and is nearly free. Between real machines it wakes a core at each end. Does it cost as much there as a vote does? If so, datagrams would halve the cost of packets. How much of that does TCP give if it only delays its acknowledgements? Two machines of two cores answer that.

## The answer: datagrams save a twentieth to a third

A small program sent 300 bytes on one of many links, and the other machine answered after 3 ms. The machines were AMD EPYC VMs without AVX-512. Each figure is microseconds of one whole machine for an exchange, in one run of 7 s, for the answering machine and then the caller. On a *busy* machine two loops at the lowest priority filled the cores, and the figure is the time that they lost, stolen time included.

| Exchanges a second | TCP | TCP, with `TCP_QUICKACK` off after each write | UDP |
|---|---|---|---|
| 400, idle | 820, 394 | 858, 369 | 658, 326 |
| 3,000, idle | 213, 162 | 205, 161 | 179, 126 |
| 400, idle, `GOMAXPROCS=1` | 598, 490 | | 543, 310 |
| 3,000, idle, `GOMAXPROCS=1` | 199, 166 | | 146, 103 |
| 400, busy | 868, 704 | | 1,264 (the host stole a fifth), 582 |
| 3,000, busy | 254, 216 | | 233, 190 |
| 3,000, busy, `GOMAXPROCS=1` | 240, 201 | | 231, 156 |

**We had expected a half.** But the cost is in waking cold threads and setting timers, each of which leaves the VM, and not in the packets. That is why an exchange costs three or four times less at the higher rate. An acknowledgement leaves in the same waking as the packet that caused it, and this tunnel carries both in TCP of its own.

The machines that decide a wait are the busy ones, and there datagrams saved 4 to 22% of a packet's cost, which is under a tenth of a block's. For that we would have had to write resending, a second way to secure a link, and a fallback for firewalls. **So links stay on TCP,** and the gain must come from sending fewer messages. Delaying acknowledgements saved nothing.

## Reading without the runtime's notice

Go wakes its monitor thread at a process's first system call after a sleep. With `RawSyscall` a message that needs no other work took one switch of threads in place of three, and 99 to 121 µs in place of 191 to 337, on a shared Xeon. We did not build it:

- Nearly every message to a leaf leads to a pairing or a sync, which wakes the monitor anyway. On a relay, messages come in bursts. We estimate 1.5% of a machine.
- While the monitor sleeps, nothing preempts a goroutine, and nobody may be polling the network. A long job could then hold up a vote until the next timer.
