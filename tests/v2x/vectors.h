// Messages that other encoders wrote.
#pragma once

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "base/bytes.h"
#include "records/json_fields.h"

namespace harborline::v2x {

using records::JsonElement;

inline void for_each_vector(const std::string& file,
                            const std::function<void(const Bytes&, JsonElement)>& check) {
  records::LineReader lines(HARBORLINE_SOURCE_DIR "/tests/v2x/vectors/" + file + ".jsonl");
  int count = 0;
  for (; const auto line = lines.next(); ++count) {
    const JsonElement vector = records::parse_json(line->text);
    SCOPED_TRACE(fmt::format("{}:{}", file, line->number));
    const std::string bytes = absl::HexStringToBytes(vector["hex"].get_c_str().value());
    check(Bytes(bytes.begin(), bytes.end()), vector);
  }
  EXPECT_GT(count, 5);
}

}  // namespace harborline::v2x
