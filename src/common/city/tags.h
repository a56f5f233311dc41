// A feature's OpenStreetMap tags, in whichever form a program has written them. Keys are in any letter case,
// and ':' in one is the same as '_'. A tag has several values where ways were joined into one feature.
#pragma once

#include <initializer_list>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>
#include <vector>

#include "base/account.h"

namespace harborline {

enum class Quantity : std::uint8_t {
  kCount,   // Not negative.
  kMetres,  // Not negative. It may have a unit, as in "2,5 m" or "9'6\"".
  kStorey,
  kLayer,  // A whole number, up to kMostLayers each way.
};

// OpenStreetMap has no more each way.
inline constexpr float kMostLayers = 5;

class Tags {
 public:
  using Words = std::initializer_list<std::string_view>;

  Tags() = default;
  // From GeoJSON properties: the plain ones first, then those that are packed into one of them.
  Tags(const nlohmann::json& properties, Account& account);

  // An earlier value of the key comes first.
  void add(std::string_view key, std::string_view text);

  // As it is written, with ';' between its values. Empty if absent.
  std::string text(std::string_view key) const;
  // In lower case.
  std::vector<std::string> values(std::string_view key) const;
  bool is_any(std::string_view key, Words words) const;
  // It has a value, and no value but these.
  bool is_only(std::string_view key, Words words) const;
  // Some value is not a word for "no".
  bool has(std::string_view key) const;
  // Some value is.
  bool denies(std::string_view key) const;

  // Its values in order, or none. Text that is not wholly such a quantity is noted and passed over, since GIS
  // programs put their own things under the same keys.
  std::vector<float> numbers(std::string_view key, Quantity quantity, Account& account) const;

 private:
  void unpack(const std::string& key, const nlohmann::json& packed, Account& account);

  std::multimap<std::string, std::string> texts_;
};

}  // namespace harborline
