#pragma once

#include "base/file.h"
#include "model/report.h"

namespace harborline::records {

// Appends one line of a recording, with its line ending, to centimetres. Safe across threads.
void append_report(const RecordedReport& recorded, std::string& out);

class ReportWriter {
 public:
  // "-" is standard output.
  explicit ReportWriter(const std::filesystem::path& path) : file_(path) {}

  void write(const RecordedReport& recorded);
  // Call it last. Throws Error if anything could not be written.
  void flush() { file_.flush(); }
  void finish() { file_.finish(); }

 private:
  OutputFile file_;
  std::string line_;
};

}  // namespace harborline::records
