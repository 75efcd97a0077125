package config

import (
	"fmt"
	"hash/crc32"
	"maps"
	"path"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"
)

// checksumPrefix starts the value that stands for webhook.url in GetClusterSettings.
const checksumPrefix = `"checksum `

// Settings maps keys such as "retention.max_age" to their values as YAML scalars.
type Settings map[string]string

// GetSettings returns every key, including the secrets direct.srt_passphrase and webhook.url.
func (n Node) GetSettings() Settings {
	settings := Settings{}
	settings.addFields("", reflect.ValueOf(n))
	return settings
}

func (s Settings) addFields(prefix string, section reflect.Value) {
	for field, value := range section.Fields() {
		switch key := prefix + field.Tag.Get("yaml"); value.Kind() {
		case reflect.Struct:
			s.addFields(key+".", value)
		case reflect.String:
			s[key] = strconv.Quote(value.String())
		case reflect.Slice:
			var elements []string
			for _, element := range value.Seq2() {
				elements = append(elements, strconv.Quote(fmt.Sprint(element)))
			}
			s[key] = "[" + strings.Join(elements, ", ") + "]"
		default:
			s[key] = fmt.Sprint(value.Interface())
		}
	}
}

// GetClusterSettings returns the settings that must be the same on all nodes. None is secret.
func (n Node) GetClusterSettings() Settings {
	n.Archive.Endpoint, n.Archive.Prefix = strings.TrimSuffix(n.Archive.Endpoint, "/"), path.Join("/", n.Archive.Prefix)[1:]
	settings := n.GetSettings()
	maps.DeleteFunc(settings, func(key, _ string) bool {
		section, name, _ := strings.Cut(key, ".")
		return section != "retention" && section != "broadcasts" && (section != "archive" || name == "credentials_file" || name == "region")
	})
	settings["webhook.url"] = `""`
	if n.Webhook.URL != "" {
		settings["webhook.url"] = fmt.Sprintf(`%s%08x"`, checksumPrefix, crc32.ChecksumIEEE([]byte(n.Webhook.URL)))
	}
	return settings
}

// ListDifferentKeys returns the sorted keys that both have, with different values.
func (s Settings) ListDifferentKeys(other Settings) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s)), func(key string) bool { return other[key] == "" || other[key] == s[key] })
}

// FormatKeys returns KEY=VALUE for each of keys, without the value of a secret.
func (s Settings) FormatKeys(keys []string) string {
	var entries []string
	for _, key := range keys {
		value := s[key]
		if isSecret := key == "direct.srt_passphrase" || key == "webhook.url" && !strings.HasPrefix(value, checksumPrefix); isSecret && value != `""` {
			value = "(secret)"
		}
		entries = append(entries, key+"="+value)
	}
	return strings.Join(entries, " ")
}

// EncodeFile returns DefaultNodeFile with these values. A key that s lacks becomes a comment.
func (s Settings) EncodeFile() string {
	var document yaml.Node
	err := yaml.Unmarshal([]byte(DefaultNodeFile), &document)
	if err != nil {
		panic(fmt.Sprintf("decode the default file: %v", err))
	}
	lines, defaults := strings.Split(DefaultNodeFile, "\n"), DefaultNode().GetSettings()
	var editMapping func(prefix string, mapping *yaml.Node)
	editMapping = func(prefix string, mapping *yaml.Node) {
		for entry := range slices.Chunk(mapping.Content, 2) {
			name, indentation := entry[0], strings.Repeat(" ", entry[0].Column-1)
			switch key, line := prefix+name.Value, &lines[name.Line-1]; {
			case entry[1].Kind == yaml.MappingNode:
				editMapping(key+".", entry[1])
			case s[key] == "":
				*line = indentation + "# " + strings.TrimSpace(*line)
			case s[key] != defaults[key]:
				*line = indentation + name.Value + ": " + s[key]
			}
		}
	}
	editMapping("", document.Content[0])
	return strings.Join(lines, "\n")
}
