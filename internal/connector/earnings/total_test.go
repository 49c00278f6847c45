package earnings

import (
	"encoding/json"
	"fmt"
	"testing"
)

func TestTotalsStayTrueBeyondSixtyFourBits(t *testing.T) {
	var b Book
	for range 1 << 15 {
		b.PaidOut("A", "B", 1<<50, 1<<50, 1<<51).Close(true)
	}
	const sum = "36893488147419103232" // 2^65
	text, err := json.Marshal(b.Pairs()[0])
	want := `{"from":"A","to":"B","executed":32768,"refunded":0,"received":` + sum + `,"paid":` + sum + `,"margin":-` + sum + `}`
	if err != nil || string(text) != want {
		t.Fatalf("it is %s (%v)", text, err)
	}
	var read Pair
	if err := json.Unmarshal(text, &read); err != nil || read != b.Pairs()[0] || fmt.Sprint(read.Margin) != "-"+sum {
		t.Errorf("it is read as %+v (%v)", read, err)
	}
}
