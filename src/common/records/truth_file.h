// Ground truth as JSON Lines, one TruthFrame a line. docs/file-formats.md has the format.
#pragma once

#include "city/plane.h"
#include "model/truth.h"
#include "records/line_reader.h"
#include "records/vehicle_names.h"

namespace harborline::records {

class TruthWriter {
 public:
  // "-" is standard output.
  TruthWriter(const std::filesystem::path& path, Plane plane) : file_(path), plane_(std::move(plane)) {}

  void write(const TruthFrame& frame);
  // Call it last. Throws Error if anything could not be written.
  void close() { file_.flush(); }

 private:
  OutputFile file_;
  Plane plane_;
  VehicleNames names_;
  std::string line_;
};

class TruthReader {
 public:
  // "-" is standard input.
  TruthReader(const std::filesystem::path& path, Plane plane)
      : lines_(path, "", kMaxFrameBytes), plane_(std::move(plane)) {}

  // Replaces `frame` with the next one. False at the end. Throws Error, naming the file, line and cause.
  bool next(TruthFrame& frame);

 private:
  // A frame has every real object of a city. The largest scenario's takes 47 MB.
  static constexpr std::size_t kMaxFrameBytes = std::size_t{512} << 20;

  LineReader lines_;
  Plane plane_;
};

}  // namespace harborline::records
