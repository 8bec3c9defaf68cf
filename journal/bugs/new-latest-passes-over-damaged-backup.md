# `--at latest` passed over a damaged backup

Status: fixed.

**How it showed.** The archive had stopped, and backups had gone on. The last one had a corrupt manifest, or had lost a
file or its parent. `restore --at latest` and `backup verify --at latest` succeeded with an older moment.

**Cause.** A damaged backup is left out, since an earlier one and the archive can stand in for it. They cannot for
[a moment that only the backup has](new-latest-ignores-later-backups.md).

**Fix.** `latest` fails if a damaged backup may be the latest moment, and names the moments that are left.

A later backup that had lost its manifest was still passed over without a word. Now `latest` names it, as a restore without
`--at` does, and goes on to the latest moment that can be restored. It does not fail, since such a backup looks just like one
that was under way when the cluster was lost, and that is when a restore is needed. Telling them apart would take a second
mark of a finished backup, kept outside its folder. That would change the exit code, and not what is restored.

**Test.** `TestLatestDoesNotPassOverADamagedBackupThatMayBeLater` and `TestLatestNamesALaterBackupThatHasNoManifest` in
`server/backup`.

**Cost.** A corrupt manifest does not tell its time. So while the last one is corrupt, the operator has to give an LSN.
