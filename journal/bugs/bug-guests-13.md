# guests-13: a pause of libvirtd restarts a healthy guest

- **Found by:** A model tester.
- **How it showed:** With `guest_timeout_ms = 10000`, a stop of libvirtd for 11 s killed a guest whose agent answered every request.
- **Cause:** The time that a probe waited in libvirtd counted as the agent's silence.
- **Fix:** Silence needs libvirtd's report of it, and a probe that takes over 6.5 s restarts the timeout.
- **Cost:** A hung guest is detected later while libvirtd is slow.
- **Test:** `test_pause_of_libvirtd_is_not_silence_of_the_guest_agent` in tests/system/test_host_delays.py.
