"""Emulated Debian hosts with real kernels, libvirt, watchdog devices and shared storage."""
