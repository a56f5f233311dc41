#include "ratio/model.h"

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "sight/forest_file.h"

namespace harborline::ratio {

Model::Model(std::string_view json) try {
  const auto heads = nlohmann::json::parse(json).at("heads");
  for (std::size_t head = 0; head < heads_.size(); ++head) {
    const auto& given = heads.at(std::string(kHeadNames[head]));
    heads_[head] = {sight::read_forest(given.at("trees"), traits_of(lie_of(head))),
                    given.at("bar_nats").get<float>()};
  }
} catch (const nlohmann::json::exception& error) {
  throw Error("not a model of the judge: {}", error.what());
}

float Model::excess_nats(std::size_t head, const Features& features) const {
  return sight::odds_nats(heads_.at(head).forest, features) - heads_[head].bar_nats;
}

}  // namespace harborline::ratio
