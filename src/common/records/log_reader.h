// Reads a log back into records, on the city's plane.
#pragma once

#include "city/city.h"
#include "model/records.h"
#include "records/line_reader.h"
#include "records/vehicle_names.h"

namespace harborline::records {

// Nothing for a type of record that it doesn't know. Adds the vehicles that it meets to `names`. Safe across
// threads. Throws BrokenLine, also for a segment that the city lacks.
std::optional<Record> parse_record(const Line& line, const City& city, VehicleNames& names);

class LogReader {
 public:
  // "-" is standard input.
  LogReader(const std::filesystem::path& path, City city) : lines_(path), city_(std::move(city)) {}

  // Nothing at the end. Throws BrokenLine, after which the caller may count it and call again, or Error.
  std::optional<Record> next();

  const VehicleNames& names() const { return names_; }

 private:
  LineReader lines_;
  City city_;
  VehicleNames names_;
};

}  // namespace harborline::records
