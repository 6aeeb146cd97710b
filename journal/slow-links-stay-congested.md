# Very slow peer links stay congested after an overload (open)

**Found by** an independent tester (a model). With 280 KB/s into each replica, 10,000 commands/s ran for 3 s. The cluster then refused every command:
for 32 s until the limit was lifted in one run, and for 26 to 47 s in another. At 50 commands/s under the same limit, all executed. At 700 KB/s it served again after each fault.

**Cause.** Not traced. With almost no load, a replica's datagram traffic stayed at 0.4 to 0.6 MB/s, against 0.2 MB/s without the overload.

**Test.** None yet.
