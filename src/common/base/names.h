// The names that people give to vehicles, groups and makes.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string>
#include <string_view>

namespace harborline {

// The text in Unicode's form NFC. Some systems save "ü" as one character and others as two, and people can't
// tell them apart.
std::string composed(std::string_view text);

// The same for all spellings that differ only in letter case, in spare spaces or in the form of a character.
std::string folded(std::string_view text);

// A group or make of spaces alone is none.
std::string unless_blank(std::string text);
// Empty if it is blank, or is what people and spreadsheets write for nothing, such as "-" or "N/A".
std::string unless_placeholder(std::string text);

// Why a vehicle can't be enrolled with these, if it can't.
std::optional<std::string> fault_in_names(std::string_view name, std::string_view group,
                                          std::string_view make);

// Of the spellings that are one name, the first that was given stands for all.
class Spellings {
 public:
  using Key = std::string (*)(std::string_view);
  explicit Spellings(Key key) : key_(key) {}

  std::string add(const std::string& text) { return first_.try_emplace(key_(text), text).first->second; }
  // The text itself, if no spelling of it is known.
  std::string find(std::string_view text) const;

 private:
  Key key_;
  absl::flat_hash_map<std::string, std::string> first_;
};

// The one rule for which spellings name the same vehicle, group or make.
struct FleetSpellings {
  Spellings vehicles{composed};
  Spellings groups{folded};
  Spellings makes{folded};
};

}  // namespace harborline
