package owner

import "testing"

// AS 3 lies between AS 2 and AS 4 in a tunnel, and the list has only whole blocks.
func TestABorderThatMayHideANetworkIsUnsure(t *testing.T) {
	list := testList()
	for far, want := range map[string]string{
		"3.1": "[{2 Two} {4 }] [{10.0.3.1 {3 }}]",
		"4.1": "[{2 Two} {4 }] [{10.0.4.1 {0 }}]",
		// AS 2 numbered this link, so it has the other end.
		"2.7": "[{2 Two} {4 }] []",
	} {
		expect(t, mapped(list, []string{"1.1 2.1 2.3 " + far + " 4.200", "4.100 4.9 1.200", "1.1 2.1 2.3 2.5 2.200"}, far+" 4.9"), list, "2.3", far, want)
	}
}
