# N7, N4. The changelog's steps for owners did harm, or were missing

Status: fixed. Found by an independent test of the operator's tools.

**How it showed.**

- N7: the steps from 85308f66 said that `REASSIGN OWNED` keeps a role as it was. The role lost its tables. Its view and its SECURITY DEFINER
  routine ran as a superuser, and showed a guest every tenant's rows.
- N4: a migration tool that used `SET ROLE`, as that release's manual advised, could create nothing after the upgrade. No step said why.

**Cause.** Nobody had run the steps.

**Fix.** The steps warn against `REASSIGN OWNED`, give the REVOKEs as whole statements, and have the tool's grants. The steps from 5e2a1ea6
say how to undo the old advice. Granting CREATE at the upgrade was rejected, since an owner that logs in by itself never had it.

**Test.** The fix is only text, so the project has no test of it. Each block of code was cut from the changelog and run, on a folder that
85308f66 had made. The guest saw what it had seen before, and the tool's migration passed. For the undoing, that folder went through
5e2a1ea6 and the old advice first. The same run tried the queries for [wrong indexes](n1-rebuilds-ignore-settings.md) and
[overwritten values](n2-upgrade-overwrites-generated-values.md).

**Cost.** None.

**The same mistake elsewhere.** `REFRESH` of a view whose function makes a temporary table also had no step, and now has one.
