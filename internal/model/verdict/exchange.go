package verdict

import "strings"

// ExchangeMark ends the name of an exchange's LAN. Among a verdict's Networks, such a name has no AS number.
const ExchangeMark = " (exchange)"

// Exchanges names those whose LANs a verdict's links cross.
func (v *Verdict) Exchanges() (names []string) {
	for _, network := range v.Networks {
		if name, marked := strings.CutSuffix(network, ExchangeMark); marked {
			names = append(names, name)
		}
	}
	return names
}
