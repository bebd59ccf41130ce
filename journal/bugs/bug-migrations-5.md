# migrations-5: a failed conversion to native I/O keeps an overlay open

**Found by** a model tester, once, with a snapshot and an immediate commit of an adopted guest on NFS.

**Cause.** libvirt removed the overlay's nodes while `enable_native_io` replaced its storage node, which then had no parent. Such a node holds no lock and gets no write, so no wrong image can boot, but the deleted file keeps its space.

**Fix.** A failed conversion leaves its interim node, and the next conversion deletes both nodes of an image whose format node is gone.

**Cost.** None.

**Test.** `NativeIoTest.ClosesAnImageThatLibvirtRemovedDuringItsConversion` failed before.
