# H106: an unreadable archive hid another one with the same entries

**Found by** a model that read `HistoryExporter.exportEntries`, and reproduced on a simulated disk.

**Symptom.** A directory has two archives that overlap, and the device fails to read a file of one. Each request for those entries failed, although the other archive had them.

**Cause.** The search went on after a bad checksum, but not after another `IOException`. A bookmark made each retry start with the same archive.

**Fix.** A failed read moves on to the next archive. It is thrown only if none has the entries, so that an unreadable copy is not reported as trimmed.
The search for a segment to copy, `ArchiveCatalog.findArchiveWithEntry`, had the same mistake.

**Test.** `HistoryExporterTest.unreadableArchiveHidesNoOtherCopy`, and `unreadableOnlyCopyIsNotReportedAsAbsent`.
