package listfile

import (
	"fmt"
	"strings"
	"testing"
)

func TestNamesAreReadAsInventoriesSaveThem(t *testing.T) {
	for text, want := range map[string]string{
		"# core\n192.0.2.1 r1 Gig 0/1 # uplink\n2001:db8::1 r2\n2001:db8::1 r2\n":  "192.0.2.1=r1|Gig 0/1 2001:db8::1=r2| ",
		"\ufeffInterface,Device,IP Address,Note\r\net-0/0/1,r1,192.0.2.1/31,x\r\n": "192.0.2.1=r1|et-0/0/1 ",
		"address;router;interface\n192.0.2.1;\"r1; <b>\";=1+1\n":                   "192.0.2.1=r1; <b>|=1+1 ",
		"":                               "",
		"192.0.2.1 r1\n192.0.2.1 r2\n":   `f:2: 192.0.2.1 is already named "r1"`,
		"192.0.2.1 r1\n192.0.2.2\n":      "f:2: the router's name is missing",
		"192.0.2.1 r1\n192.0.2.256 r2\n": `f:2: "192.0.2.256" is not an address`,
		"192.0.2.1 r1\x1b[2J\n":          "f:1: a router and its interface are at most",

		"router,interface,neighbor,address\nr1,et-0,192.0.2.9,192.0.2.1\n":   "192.0.2.1=r1|et-0 ",
		"name,device,address\net-0,r1,192.0.2.1\n":                           "192.0.2.1=r1|et-0 ",
		"host,interface,router\n192.0.2.1,et-0,r1\n":                         "192.0.2.1=r1|et-0 ",
		"ip router interface\n192.0.2.1 r1 Gig 0/1\n":                        "192.0.2.1=r1|Gig 0/1 ",
		"192.0.2.1 255.255.255.254 r1 et-0\n":                                "192.0.2.1=r1|et-0 ",
		"ip,description,router,interface\n192.0.2.1,to r2, port 3,r1,et-0\n": "f:2: this line has more cells",

		"IP Address\tDevice\tInterface\n192.0.2.1\tr1\tet-0\n":                  "192.0.2.1=r1|et-0 ",
		"ip\tsite\tdevice\tinterface\n192.0.2.1\tNew York\tr1\tet-0\n":          "192.0.2.1=r1|et-0 ",
		"ip\tvrf\tdevice\tinterface\n192.0.2.1\t\tr1\tet-0\n192.0.2.2\t\tr2\n":  "192.0.2.1=r1|et-0 192.0.2.2=r2| ",
		"ip\t\tdevice\tinterface\n192.0.2.1\tx\tr1\t\n":                         "192.0.2.1=r1| ",
		"IP Address\t\tDevice\tPort\n192.0.2.1\tr1\t\tGig 0/1\n192.0.2.2\tr2\n": "192.0.2.1=r1|Gig 0/1 192.0.2.2=r2| ",
		"ip\tdevice\tport\n192.0.2.1\t\tr1\t\tet-0\n192.0.2.2 r2 et-1\n":        "192.0.2.1=r1|et-0 192.0.2.2=r2|et-1 ",
		"ip\tdevice\tport\n192.0.2.1\t\tet-0\n":                                 "f:2: the router's name is missing",
		"ip\t\tvrf\t\tdevice\tport\n192.0.2.1\t\t\tr1\tet-0\n":                  "f:2: this line does not fit",
		"192.0.2.1\tcore 1\tGig 0/1\n192.0.2.2\tr2 Gig 0/2\n":                   "192.0.2.1=core 1|Gig 0/1 192.0.2.2=r2|Gig 0/2 ",
		"site,ip,device\nNew York,192.0.2.1,r1\n,192.0.2.2,r2\n":                "192.0.2.1=r1| 192.0.2.2=r2| ",
	} {
		all, err := Names("f", strings.NewReader(text))
		var got string
		for _, n := range all {
			got += fmt.Sprintf("%v=%s|%s ", n.Addr, n.Router, n.Interface)
		}
		if got != want && (err == nil || !strings.HasPrefix(err.Error(), want)) {
			t.Errorf("%q gives %q, %v", text, got, err)
		}
	}
}
