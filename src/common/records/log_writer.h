// Writes the log: JSON Lines, one record a line. docs/file-formats.md has the format.
#pragma once

#include "base/file.h"
#include "city/city.h"
#include "model/records.h"
#include "records/vehicle_names.h"

namespace harborline::records {

// Appends a comma and the member `objects`, as a scene's record has it.
void append_objects(const Scene& scene, const Plane& plane, std::string& out);

// Turns records into lines. Safe across threads.
struct LogFormat {
  City city;
  const VehicleNames& names;
  Duration time_shift{};  // Added to every time.

  // Each appends one line, with its line ending.
  void append(const Record& record, std::string& out) const;
  void append(const SceneRecord& record, std::string& out) const;
  void append(const FlagRecord& flag, std::string& out) const;
  void append(const FlagEvent& event, std::string& out) const;
  void append(const LoadRecord& load, std::string& out) const;
  void append(const DeliveryRecord& delivery, std::string& out) const;
};

// Safe across threads: lines never mix.
class LogWriter {
 public:
  // "-" is standard output.
  LogWriter(const std::filesystem::path& path, LogFormat format) : file_(path), format_(std::move(format)) {}

  void write(const Record& record);
  // Whole lines from format().
  void write_lines(std::string_view lines) { file_.write(lines); }
  // Call it last. Throws Error if anything could not be written.
  void flush() { file_.flush(); }
  void finish() { file_.finish(); }

  const LogFormat& format() const { return format_; }

 private:
  OutputFile file_;
  LogFormat format_;
};

}  // namespace harborline::records
