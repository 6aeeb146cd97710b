# An HTTP half-close loses responses

**Found by** an independent tester (a model) on d081118, whose script was lost.

**How it showed.** A single command followed by a half-close was answered in every variant tried, with and without TLS. The loss needs
a change of the socket's epoll events after the end of input. Of 1,000 pipelined commands over TLS, the last one executed and 395
were answered; all six sizes from 1,000 to 30,000 lost responses. The log had `epoll_ctl(..) failed with error(-2)`.

**Cause,** inferred from that error: Netty 4.2.21 removes a socket from epoll when its event mask becomes empty, and later tries to
modify the registration. Resuming reads, or waiting for a full socket, then threw, and the handler closed the connection.

**Fix.** `EpollHalfClosure` sets `EPOLLET` at the end of input, so that the mask is never empty. That takes reflection on one Netty
method. Not resuming reads would leave the case of the full socket. Afterwards, 12,000 of 12,000 were answered in four of four runs.

**Test.** `ClientIsolationTest.sendsMoreThanTheSocketBuffersAfterAHalfClose`.
