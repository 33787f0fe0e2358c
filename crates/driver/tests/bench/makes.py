"""The bench relay of each protocol."""

from circuit import Relay
from dnp3_relay import Dnp3Relay
from modbus_relay import ModbusRelay

MAKES: dict[str, type[Relay]] = {"dnp3": Dnp3Relay, "modbus": ModbusRelay}
