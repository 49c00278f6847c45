// Package findings has the tests of bugs that show only on whole networks of the real programs.
// Each runs a workload or the outside check.
package findings
