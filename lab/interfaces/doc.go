// Package interfaces times all that users call but the payment itself, on a small network of real processes.
// It does so with a short history and with a long one, to show what grows faster than its answer.
//
//	go test ./lab/interfaces -bench . -timeout 0
//	go test ./lab/interfaces -bench Calls -timeout 0 -args -programs FOLDER -payments 1000000
//
// FOLDER has the relay and relay-lab of any version. The benchmarks need Linux.
package interfaces
