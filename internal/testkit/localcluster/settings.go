package localcluster

import (
	"cmp"
	"reflect"

	"go.yaml.in/yaml/v3"

	"github.com/covey-live/baton/internal/config"
)

// marshalChangedSettings omits the keys that have their default values.
func marshalChangedSettings(settings config.Node) ([]byte, error) {
	values, valuesErr := convertToMap(settings)
	defaults, defaultsErr := convertToMap(config.DefaultNode())
	err := cmp.Or(valuesErr, defaultsErr)
	if err != nil {
		return nil, err
	}
	deleteDefaults(values, defaults)
	return yaml.Marshal(values)
}

func convertToMap(settings config.Node) (values map[string]any, err error) {
	var document yaml.Node
	err = document.Encode(settings)
	if err != nil {
		return nil, err
	}
	err = document.Decode(&values)
	return values, err
}

func deleteDefaults(values, defaults map[string]any) {
	for key, value := range values {
		section, isSection := value.(map[string]any)
		sectionDefaults, _ := defaults[key].(map[string]any)
		if reflect.DeepEqual(value, defaults[key]) {
			delete(values, key)
		} else if isSection {
			deleteDefaults(section, sectionDefaults)
		}
	}
}
