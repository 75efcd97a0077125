package topology

import (
	"fmt"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/cases"
	"golang.org/x/text/runes"
	"golang.org/x/text/unicode/norm"
)

// CheckSpelling refuses a site or region of added that is another spelling of one in existing or added. Placement
// would treat the two as separate failure domains. A name that existing has is accepted, so no cluster becomes invalid.
func CheckSpelling(existing, added []Node) error {
	for _, domain := range []struct {
		kind    string
		getName func(Node) string
	}{{"site", func(node Node) string { return node.Site }}, {"region", func(node Node) string { return node.Region }}} {
		spellings := map[string][]string{}
		for index, node := range slices.Concat(existing, added) {
			name := domain.getName(node)
			folded := foldName(name)
			known := spellings[folded]
			if slices.Contains(known, name) {
				continue
			}
			if len(known) > 0 && index >= len(existing) {
				return fmt.Errorf("%s %q is also spelled %q: use one spelling", domain.kind, name, known[0])
			}
			spellings[folded] = append(known, name)
		}
	}
	return nil
}

// foldName ignores case, the Unicode form, invisible characters, and the choice of separators between words.
func foldName(name string) string {
	visible := runes.Remove(runes.In(unicode.Cf)).String(norm.NFKC.String(cases.Fold().String(norm.NFKD.String(name))))
	isSeparator := func(character rune) bool { return unicode.IsSpace(character) || unicode.IsPunct(character) }
	return strings.Join(strings.FieldsFunc(visible, isSeparator), " ")
}
