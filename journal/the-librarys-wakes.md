# The library's wakes

**Problem.** A report cost a vehicle six wakes. Four were the thread looking every 25 ms for a deadline that `submit` might have set. One was the thread taking the answer, and one was the reader that it then woke.

| option | wakes a report, with the application's own timer |
| --- | --- |
| as it was | 6.3, measured |
| `submit` wakes the thread to tell it of the deadline | 4, by count |
| `submit` sets a kernel timer, and the answer clears it | 3, by count |
| that, and a waiting reader takes the datagram itself | 2.0, measured |

The last is built. The socket is in two epoll sets with `EPOLLEXCLUSIVE`, the readers' first, so the thread is woken only if nobody waits in `read`. A reader that meets a frame which must be written hands it to the thread, so no caller waits for the disk.

Reading a scene also projected every object through the ellipsoid. It now uses the chart that the log's writer has. The two changes were measured only together: 283 to 158 µs a report, on a quiet virtual machine where a wake costs about 50.
With 4% loss it is 3.3 wakes and 202 µs, since a spare wakes the thread. In bursts, when spares leave on timers, it is 6.1 and 318, which is more than 0.5.0's 298.

Python builds a scene's objects when they are first asked for, from one block of bytes. That was not timed.
