"""Work that goes on beside a test."""

import threading
from contextlib import contextmanager


@contextmanager
def in_background(work):
    """Runs `work` on a thread. It is given an event that is set when the block ends, and must then return."""
    done = threading.Event()
    thread = threading.Thread(target=work, args=[done])
    thread.start()
    try:
        yield
    finally:
        done.set()
        thread.join()
