#include "records/json_text.h"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace harborline::records {

JsonText& JsonText::text(std::string_view before, std::string_view value) {
  const auto is_plain = [](unsigned char byte) {
    return byte >= ' ' && byte <= '~' && byte != '"' && byte != '\\';
  };
  if (std::ranges::all_of(value, is_plain)) return raw(before).raw("\"").raw(value).raw("\"");
  return raw(before).raw(
      nlohmann::json(value).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
}

}  // namespace harborline::records
