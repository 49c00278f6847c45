package e2e

import (
	"syscall"
	"testing"
	"time"
	"unsafe"

	"example.com/relay/lab/testkit/slow"
)

const walletsFullDiskNetwork = `{"format": 1, "bounds": {"message_ms": 100, "commit_ms": 4000, "skew_ms": 50, "down_ms": 0},
 "ledgers": [{"id": "kenya", "asset": "KES", "scale": 2, "replicas": 1, "customers": 9, "balance": 100000, "trust": "none"}],
 "trust": {"none": {"notaries": [], "f": 0}}}`

// Every write of the wallet's to a file begins to fail. Nobody uses Open Payments.
func TestAWalletWithAFullDiskGoesOnPaying(test *testing.T) {
	slow.Test(test)
	for name, flag := range map[string]string{"control": "", "with open_payments": "--open-payments"} {
		test.Run(name, func(test *testing.T) {
			test.Parallel()
			t := newTerminal(test)
			t.write("one.json", walletsFullDiskNetwork)
			t.run("relay init one.json " + flag)
			n := t.network()
			t.check(n.Up(t.Context()))
			time.Sleep(time.Second)
			full := syscall.Rlimit{Cur: 1, Max: 1}
			if _, _, errno := syscall.RawSyscall6(syscall.SYS_PRLIMIT64, uintptr(n.PID("kenya/wallet")), syscall.RLIMIT_FSIZE, uintptr(unsafe.Pointer(&full)), 0, 0, 0); errno != 0 {
				t.Skip("cannot limit the wallet's files: ", errno)
			}
			t.run("relay pay kenya:1 kenya:2 1", "Paid.")
			time.Sleep(12 * time.Second)
			if output, status := t.try("relay pay kenya:1 kenya:2 1"); status != 0 {
				t.Errorf("%s%v", output, n.Err())
			}
		})
	}
}
