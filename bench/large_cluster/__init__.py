"""A quarter of a large cluster of stand-in VMs fails, on separate machines. See README.md."""
