package earnings

import (
	"fmt"
	"math/big"
	"math/bits"

	"example.com/relay/protocol"
)

// A Total is a sum of amounts, in 128 bits. The same money can go to and fro without end, so no ledger's supply bounds one.
type Total struct {
	high int64
	low  uint64
}

// TotalOf is the sum of one amount.
func TotalOf(a protocol.Amount) Total { return Total{int64(a) >> 63, uint64(a)} }

func (t *Total) add(a protocol.Amount) {
	more := TotalOf(a)
	low, carry := bits.Add64(t.low, more.low, 0)
	t.high, t.low = t.high+more.high+int64(carry), low
}

// Wrapped is its last 64 bits. The difference of two is true if that fits an amount.
func (t Total) Wrapped() protocol.Amount { return protocol.Amount(t.low) }

// Int returns a new number.
func (t Total) Int() *big.Int {
	n := big.NewInt(t.high)
	return n.Add(n.Lsh(n, 64), new(big.Int).SetUint64(t.low))
}

// Float returns the nearest one.
func (t Total) Float() float64 {
	f, _ := t.Int().Float64()
	return f
}

func (t Total) String() string { return t.Int().String() }

// MarshalJSON writes a whole number, with all its digits.
func (t Total) MarshalJSON() ([]byte, error) { return t.Int().MarshalJSON() }

// UnmarshalJSON reads one.
func (t *Total) UnmarshalJSON(text []byte) error {
	n, ok := new(big.Int).SetString(string(text), 10)
	if !ok || n.BitLen() > 127 {
		return fmt.Errorf("%.50q is no total", text)
	}
	high := new(big.Int).Rsh(n, 64)
	t.high = high.Int64()
	t.low = n.Sub(n, high.Lsh(high, 64)).Uint64()
	return nil
}
