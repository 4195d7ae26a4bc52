# `status` shows the released version for a corrected build

An independent model tester followed the upgrade steps, and noticed that `pumice status` listed 0.3.0 for old and new gateways alike. An operator could not see which gateways were left, although several corrections need all of them upgraded.

The workspace's version had not been raised since the release. It is now 0.3.1, which also lets a package manager take the Debian package for an upgrade. There is no test, since it could only repeat the number.
