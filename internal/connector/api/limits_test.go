package api

import (
	"net/http/httptest"
	"strings"
	"testing"
)

func TestALimitOfZeroIsNotTakenForNone(t *testing.T) {
	for call, want := range map[string]string{
		`PUT /v1/prices {"for_ms":1,"prices":[{"from":"A","to":"B","rate":[1,1],"largest":0}]}`: "largest must be at least 1",
		`POST /v1/payments {"key":"k","from":"A","to":"B:1","amount":5,"max_cost":0}`:           "must be at least 1",
		`POST /v1/quotes {"from":"A","to":"B:1","send":5,"min_amount":0}`:                       "must be at least 1",
	} {
		parts, answer := strings.Fields(call), httptest.NewRecorder()
		Handler(Node{}).ServeHTTP(answer, httptest.NewRequest(parts[0], parts[1], strings.NewReader(parts[2])))
		if answer.Code != 422 || !strings.Contains(answer.Body.String(), want) {
			t.Errorf("%s is answered %d %s", call, answer.Code, answer.Body)
		}
	}
	p, err := readPayout(nil, httptest.NewRequest("POST", "/", strings.NewReader(`{"amount": 5, "max_cost": 7, "min_amount": 0}`)))
	if err != nil || p.MaxCost != 7 || p.Amount != 5 {
		t.Errorf("a payout with a limit is read as %+v, %v", p, err)
	}
	feed, err := readFeed(nil, httptest.NewRequest("PUT", "/", strings.NewReader(`{"for_ms": 1, "prices": [{"largest": 7}, {}]}`)))
	if err != nil || feed.Prices[0].Largest != 7 || feed.Prices[1].Largest != 0 {
		t.Errorf("a feed with a limit is read as %+v, %v", feed, err)
	}
}
