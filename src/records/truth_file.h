// Ground truth as JSON Lines, one TruthFrame a line. docs/simulator.md has the format.
#pragma once

#include <memory>
#include <string>

#include "city/plane.h"
#include "model/truth.h"

namespace harborline::records {

class TruthWriter {
 public:
  // "-" is standard output.
  TruthWriter(const std::string& path, const Plane& plane);
  ~TruthWriter();

  void write(const TruthFrame& frame);
  // Throws Error if anything could not be written.
  void close();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

class TruthReader {
 public:
  // "-" is standard input.
  TruthReader(const std::string& path, const Plane& plane);
  ~TruthReader();

  // Replaces `frame` with the next one. False at the end. Throws Error, naming the file, line and cause.
  bool next(TruthFrame& frame);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace harborline::records
