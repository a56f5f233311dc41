// Scenes' objects as the features of a GeoJSON file or the rows of a CSV file. No vehicle is named.
#pragma once

#include "incidents/snapshot.h"

namespace harborline::console {

class ObjectTable {
 public:
  enum class Format : std::uint8_t { kGeoJson, kCsv };

  explicit ObjectTable(Format format);

  // The file is the head, the rows and the tail.
  std::string head() const;
  std::string tail() const;
  // Safe across threads. The file's very first rows go through first_of().
  std::string rows(WallTime moment, std::span<const incidents::PlacedObject> objects, const City& city) const;
  std::string_view first_of(std::string_view rows) const { return rows.substr(is_csv_ ? 0 : 1); }

 private:
  bool is_csv_;
  std::vector<std::string> before_;  // Each column's value.
};

}  // namespace harborline::console
