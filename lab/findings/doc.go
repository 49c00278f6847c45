// Package findings has the tests of open bugs that show only on whole networks of the real programs.
// Each runs a workload, the outside check, or the script of the trial that found the bug.
//
// A script takes RELAY_BINARY and BASE_PORT. It exits with 1 while its bug shows and with 2 on trouble of its own,
// and --control leaves its trigger out. It goes when its bug is fixed, since the fix brings a test of its own.
package findings
