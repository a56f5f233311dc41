# H7: a narrow path gets no scene of more than one datagram

Found by a tester of 0.4.0.

- **How it showed:** over a link with an MTU of 1,200, a vehicle that listed 250 objects had no scene for 40 reports. Small scenes came.
- **Cause:** a node hands the kernel a scene's datagrams as one run, to be cut apart. Linux refuses a run whose pieces are over the path's MTU, with EMSGSIZE or EINVAL. The node went back to single datagrams only after EIO.
- **Fix:** a run that is refused so is sent again one datagram at a time, and the kernel fragments those. Other vehicles' runs stay whole. Such a path costs a failed call for each scene, and a call for each datagram.
- **Test:** tests/live/test_narrow_path.py.
