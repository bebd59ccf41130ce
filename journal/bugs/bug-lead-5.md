# lead-5: a repaired definition starts without its base image

- **Found by:** A model's reading of the code; a model tester reproduced it.
- **How it showed:** An operator made the overlay the disk's source, as the error advised, and kept the stored `<backingStore/>`. The guest ran without its base.
- **Cause:** libvirt follows an explicit chain without reading the images' headers.
- **Fix:** A start is refused if a `<backingStore>` omits the file that a qcow2 header names. The errors say to remove the element.
- **Cost:** A start reads the header of each such image.
- **Test:** `TopImageTest.RefusesBackingStoreThatOmitsAnImage` and `AcceptsBackingStoreThatCorrectsAnObsoletePath`.
